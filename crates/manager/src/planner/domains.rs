//! Recognises two spellings of one failure domain, such as `rack-1`, `Rack 1` and `rack-01`.
//!
//! The rest of the planner, and meta, compare the recorded names exactly. So a server is recorded under the spelling
//! that its domain already has. A server that an earlier release recorded under a second spelling keeps it, and the
//! status asks for a repair: merging those domains unasked could leave a restarted member no place in its chains.

use std::collections::{BTreeMap, BTreeSet};

use catena_types::heartbeat::Heartbeat;

use super::record::ServerRecord;

/// The name under which to record the domain of the heartbeat's server.
pub(super) fn spelling<'a>(heartbeat: &Heartbeat, servers: impl Iterator<Item = &'a ServerRecord>) -> String {
    let typed = &heartbeat.domain;
    // By default each server is a domain of its own.
    if *typed == heartbeat.server {
        return typed.clone();
    }
    let wanted = words(typed);
    let alike = servers.map(|server| &server.domain).filter(|known| words(known) == wanted);
    alike.min_by_key(|&known| (known != typed, known)).unwrap_or(typed).clone()
}

/// One warning for each domain that is recorded under several spellings.
pub(super) fn warnings<'a>(servers: impl Iterator<Item = &'a ServerRecord>) -> impl Iterator<Item = String> {
    let mut spellings = BTreeMap::<_, BTreeSet<_>>::new();
    for server in servers.filter(|server| server.domain != server.name) {
        spellings.entry(words(&server.domain)).or_default().insert(format!("{:?}", server.domain));
    }
    spellings.into_values().filter(|names| names.len() > 1).map(|names| {
        format!(
            "The failure domains {} count as {}, so they may hold several copies of a chunk. If they are one rack, give \
             its servers the same `domain`, once there are enough other domains for every copy. If not, give them \
             distinct names. Then restart those servers one at a time.",
            Vec::from_iter(names.iter().map(String::as_str)).join(", "),
            names.len()
        )
    })
}

/// A name's words and numbers, without case, spaces, punctuation or leading zeros. A separator counts only between two numbers.
fn words(name: &str) -> Vec<String> {
    let letters = Vec::from_iter(name.to_lowercase().chars());
    let kind = |letter: &char| (letter.is_alphanumeric(), letter.is_numeric());
    let runs = letters.chunk_by(|left, right| kind(left) == kind(right));
    let runs = Vec::from_iter(runs.filter(|run| run[0].is_alphanumeric()));
    let words = runs.chunk_by(|left, right| !left[0].is_numeric() && !right[0].is_numeric());
    words.map(|word| word.concat().into_iter().skip_while(|&letter| letter == '0').collect()).collect()
}

#[cfg(test)]
mod tests {
    use super::words;

    #[test]
    fn only_slips_give_the_same_words() {
        for slip in
            ["rack-1 ", "Rack-1", "rack_1", "rack1", "RACK 01", "rack\u{2013}1", "\u{a0}rack-1\u{200b}"]
        {
            assert_eq!(words(slip), words("rack-1"), "{slip:?}");
        }
        assert_eq!(words("RackA"), words("rack-a"));
        for (one, other) in
            [("r1-12", "r11-2"), ("rack-1", "rack-10"), ("rack-0", "rack"), ("rack-a", "rack-b")]
        {
            assert_ne!(words(one), words(other));
        }
    }
}
