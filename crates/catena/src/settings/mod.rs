//! The configuration file.
//!
//! A key is a flag's name, and its value becomes that flag's default. So each setting is defined once, a flag
//! overrides the file, and a flag that is added to a node is automatically a key too.
//!
//! Every command that reads the file checks all of it. A mistake in one section is thus found by the first
//! command that runs, and not only at the next restart of that node.

#[cfg(test)]
mod tests;

use std::error::Error as _;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use catena_store::Location;
use clap::{Arg, ArgAction, Command};
use toml::Spanned;
use toml::de::{DeString, DeTable, DeValue};

pub const DEFAULT_PATH: &str = "/etc/catena/catena.toml";

/// Each of these commands has a section of its name, which may set any of its flags.
pub const NODES: [&str; 4] = ["storage", "manager", "meta", "mount"];
/// The section for every other command that talks to a cluster.
pub const ADMIN: &str = "admin";
/// The admin section only says where the cluster is. What an operator's command does must never come from a
/// file.
const ADMIN_KEYS: [&str; 2] = ["managers", "credentials"];
/// Flags that mean the same to every command that has them, and so may stand above all sections.
const SHARED_KEYS: [&str; 6] =
    ["managers", "credentials", "store", "source-ip", "encrypt-bulk", "congestion-control"];

/// The checked contents of the configuration file.
#[derive(Default)]
pub struct Settings {
    pub path: PathBuf,
    pub text: String,
    /// Those above all sections come first.
    entries: Vec<Entry>,
}

struct Entry {
    section: Option<String>,
    key: String,
    values: Vec<String>,
}

impl Settings {
    /// Reads the `named` file, which must exist, or else the default file, which may be missing.
    pub fn load(named: Option<&Path>, program: &Command) -> Result<Self> {
        let path = named.unwrap_or(DEFAULT_PATH.as_ref());
        match catena_mount::inherited_settings().map_or_else(|| std::fs::read(path), |text| Ok(text.into())) {
            Err(error) if named.is_none() && error.kind() == std::io::ErrorKind::NotFound => {
                Ok(Self { path: path.into(), ..Self::default() })
            }
            bytes => {
                Self::parse(path, &bytes.with_context(|| format!("cannot read {}", path.display()))?, program)
            }
        }
    }

    fn parse(path: &Path, bytes: &[u8], program: &Command) -> Result<Self> {
        let at = |offset: usize| {
            let line = bytes.iter().take(offset).filter(|&&byte| byte == b'\n').count() + 1;
            format!("{}, line {line}", path.display())
        };
        let text = str::from_utf8(bytes).map_err(|error| {
            anyhow!("{}: this is not UTF-8; save the file in that encoding", at(error.valid_up_to()))
        })?;
        let document = DeTable::parse(text).map_err(|error| {
            let offset = error.span().map_or(0, |span| span.start);
            let hint = lookalike_near(text, offset).unwrap_or_default();
            anyhow!("{}: this is not TOML: {}{hint}", at(offset), error.message())
        })?;
        let mut entries = Vec::new();
        let mut add = |section: Option<&str>, key: &Spanned<DeString>, value: &DeValue| {
            let entry = Entry::check(section, key.get_ref(), value, program);
            entry.map(|entry| entries.push(entry)).with_context(|| at(key.span().start))
        };
        for (name, value) in document.get_ref() {
            let Some(table) = value.get_ref().as_table() else {
                add(None, name, value.get_ref())?;
                continue;
            };
            let section: &str = name.get_ref();
            ensure!(
                section == ADMIN || NODES.contains(&section),
                "{}: there is no section [{section}]; the sections are {} and {ADMIN}",
                at(name.span().start),
                NODES.join(", ")
            );
            table.iter().try_for_each(|(key, value)| add(Some(section), key, value.get_ref()))?;
        }
        entries.sort_by_key(|entry| entry.section.is_some());
        Ok(Self { path: path.into(), text: text.into(), entries })
    }

    /// What the file gives `key` in that section, or above all sections.
    pub fn values(&self, section: &str, key: &str) -> Option<&[String]> {
        let mut entries = self.entries.iter().rev().filter(|entry| entry.key == key);
        let entry = entries.find(|entry| entry.section.as_ref().is_none_or(|own| own == section))?;
        Some(&entry.values)
    }

    /// Makes the file's values the defaults of `program`'s flags.
    pub fn apply(&self, program: Command) -> Command {
        self.apply_section(program, "").mut_subcommands(|command| match section_of(&command) {
            Some(section) => self.apply_below(command, section),
            None => command,
        })
    }

    fn apply_below(&self, command: Command, section: &str) -> Command {
        self.apply_section(command, section).mut_subcommands(|command| self.apply_below(command, section))
    }

    /// The store that the file gives the meta servers of this volume. Another volume's have a file of their own.
    pub fn store_of_volume(&self, volume: u16) -> Option<Location> {
        let value = |key| self.values("meta", key)?.first();
        // `catena-meta@N` passes its volume as a flag, and reads volume-N.toml.
        let named = || self.path.file_stem()?.to_str()?.strip_prefix("volume-")?.parse().ok();
        let served = named().or_else(|| value("volume")?.parse().ok()).unwrap_or(0);
        value("store").filter(|_| served == volume)?.parse().ok()
    }

    fn apply_section(&self, command: Command, section: &str) -> Command {
        let name = command.get_name().to_owned();
        // A restore must write to the store that its nodes will read. For a volume, that depends on another flag.
        let values = |key: String| match (section, &*name, &*key) {
            (ADMIN, "table", "store") => self.values("manager", &key),
            (ADMIN, "volume", "store") => None,
            _ => self.values(section, &key),
        };
        command.mut_args(|flag| match key_of(&flag).and_then(values) {
            Some(values) => overridable(flag).required(false).default_values(values.to_vec()),
            None => flag,
        })
    }
}

/// Text that is pasted from a web page or a word processor has characters that only look like spaces, quotes or dashes.
fn lookalike_near(text: &str, offset: usize) -> Option<String> {
    let start = text.get(..offset)?.rfind('\n').map_or(0, |end| end + 1);
    let setting = text[start..].trim_start_matches('\u{feff}').split(['\n', '#']).next()?;
    let odd = setting.chars().find(|letter| !letter.is_ascii() && !letter.is_alphanumeric())?;
    let kind = if odd.is_whitespace() { "a special space" } else { "a character" };
    Some(format!(
        "; the line has {kind} (U+{:04X}) that TOML allows only inside quotes, so retype it",
        u32::from(odd)
    ))
}

/// The section that a command of the program reads, if it reads the file at all.
pub fn section_of(command: &Command) -> Option<&'static str> {
    let node = NODES.into_iter().find(|node| *node == command.get_name());
    node.or((command.get_name() != "lab" && talks_to_a_cluster(command)).then_some(ADMIN))
}

fn talks_to_a_cluster(command: &Command) -> bool {
    command.get_arguments().any(|flag| flag.get_id() == "managers")
        || command.get_subcommands().any(talks_to_a_cluster)
}

/// A switch that the file sets can be unset again, with `--switch=false`.
fn overridable(flag: Arg) -> Arg {
    if !matches!(flag.get_action(), ArgAction::SetTrue) {
        return flag;
    }
    flag.action(ArgAction::Set).num_args(0..=1).require_equals(true).default_missing_value("true")
}

fn key_of(flag: &Arg) -> Option<String> {
    (flag.get_long().is_some() && flag.get_id() != "config").then(|| flag.get_id().as_str().replace('_', "-"))
}

/// The keys that a section may have, and the flag of each.
fn keys<'a>(section: Option<&str>, program: &'a Command) -> Vec<(String, &'a Arg)> {
    let keyed = |command: &'a Command| command.get_arguments().filter_map(|flag| Some((key_of(flag)?, flag)));
    let of_nodes = || NODES.iter().filter_map(|node| program.find_subcommand(node)).flat_map(keyed);
    let pick = |key: &&str| of_nodes().find(|(found, _)| found == key);
    match section {
        None => SHARED_KEYS.iter().filter_map(pick).chain(keyed(program)).collect(),
        Some(ADMIN) => ADMIN_KEYS.iter().filter_map(pick).collect(),
        Some(node) => program.find_subcommand(node).into_iter().flat_map(keyed).collect(),
    }
}

impl Entry {
    fn check(section: Option<&str>, key: &str, value: &DeValue, program: &Command) -> Result<Self> {
        let keys = keys(section, program);
        let Some((_, flag)) = keys.iter().find(|(known, _)| known == key) else {
            let place = section.map_or("above the sections".into(), |section| format!("in [{section}]"));
            let known: Vec<_> = keys.into_iter().map(|(key, _)| key).collect();
            bail!("there is no setting `{key}` {place}; use one of {}", known.join(", "));
        };
        let values = match (value.as_array(), flag.get_action()) {
            (Some(list), ArgAction::Append) => list.iter().map(|item| word(item.get_ref())).collect(),
            _ => word(value).map(|word| vec![word]),
        };
        let values = values.filter(|values| !values.is_empty());
        let values = values.with_context(|| format!("`{key}` takes {}", form(flag)))?;
        for value in
            values.iter().flat_map(|value| value.split(|letter| Some(letter) == flag.get_value_delimiter()))
        {
            let flaw = |reason| anyhow!("`{key}` cannot be \"{value}\" ({reason}); it takes {}", form(flag));
            try_value(flag, value).map_err(flaw)?;
        }
        Ok(Self { section: section.map(Into::into), key: key.into(), values })
    }
}

/// A single value, as it would be written after its flag.
fn word(value: &DeValue) -> Option<String> {
    match value {
        DeValue::String(text) => Some(text.to_string()),
        DeValue::Integer(number) => {
            i128::from_str_radix(number.as_str(), number.radix()).ok().map(|n| n.to_string())
        }
        DeValue::Float(number) => Some(number.as_str().into()),
        DeValue::Boolean(switch) => Some(switch.to_string()),
        _ => None,
    }
}

fn try_value(flag: &Arg, value: &str) -> Result<(), String> {
    let trial = Command::new("trial").arg(Arg::new("value").value_parser(flag.get_value_parser().clone()));
    let outcome = trial.try_get_matches_from(["trial", "--", value]);
    outcome.map(drop).map_err(|error| error.source().map_or("not a choice".into(), ToString::to_string))
}

fn form(flag: &Arg) -> String {
    let choices: Vec<_> = flag.get_value_parser().possible_values().into_iter().flatten().collect();
    let name =
        flag.get_value_names().and_then(<[_]>::first).map_or("value", |name| name.trim_end_matches(",..."));
    match flag.get_action() {
        _ if !choices.is_empty() => {
            choices.iter().map(|choice| choice.get_name()).collect::<Vec<_>>().join(" or ")
        }
        ArgAction::Append => format!("a list of {name}"),
        _ => format!("one {name}"),
    }
}
