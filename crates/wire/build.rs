//! Takes a fingerprint of the declarations of all messages, which nodes compare before they talk. The encoding has no
//! field names, so a message that has changed could otherwise be misread, and a person can forget to raise a number.

use std::fs;
use std::path::Path;

/// Wherever a type that crosses the network is declared.
const SOURCES: [&str; 4] =
    ["src", "../types/src", "../chain/src/message.rs", "../storage/src/replica/peer_data.rs"];

fn main() {
    let mut declarations = Vec::new();
    for source in SOURCES {
        println!("cargo::rerun-if-changed={source}");
        gather(Path::new(source), &mut declarations);
    }
    declarations.sort();
    let fingerprint = declarations.concat().bytes().fold(0xcbf2_9ce4_8422_2325_u64, |hash, byte| {
        (hash ^ u64::from(byte)).wrapping_mul(0x0100_0000_01b3)
    });
    println!("cargo::rustc-env=CATENA_MESSAGES={fingerprint:016x}");
}

fn gather(path: &Path, declarations: &mut Vec<String>) {
    if path.file_stem().is_some_and(|name| name == "tests") {
        return;
    }
    if path.is_dir() {
        let entries = fs::read_dir(path).expect("the sources can be listed");
        entries.for_each(|entry| gather(&entry.expect("the sources can be listed").path(), declarations));
    } else if path.extension().is_some_and(|extension| extension == "rs") {
        let text = fs::read_to_string(path).expect("the sources can be read");
        if text.contains("Serialize") {
            declarations.extend(items(&text).into_iter().filter(|item| shapes_a_message(item)));
        }
    }
}

/// The outermost items of a formatted file, without comments, spaces or the words of errors.
fn items(text: &str) -> Vec<String> {
    let (mut items, mut item) = (Vec::new(), String::new());
    for line in text.lines().filter(|line| !line.trim_start().starts_with("#[error(\"")) {
        let code = line.split("//").next().unwrap_or_default().trim_end();
        item.extend(code.split_whitespace());
        if !code.starts_with(' ') && code.ends_with([';', '}']) {
            items.push(std::mem::take(&mut item));
        }
    }
    items
}

/// A type that can be encoded, an alias that one may use, or a macro's call that may declare one.
fn shapes_a_message(item: &str) -> bool {
    let is_encoded = item.contains("Serialize,Deserialize") || item.contains("Serializefor");
    let is_macro_call = item.split_once("!(").is_some_and(|(name, _)| name.chars().all(char::is_alphabetic));
    !item.starts_with("#[cfg(test)]") && (is_encoded || is_macro_call || item.starts_with("pubtype"))
}
