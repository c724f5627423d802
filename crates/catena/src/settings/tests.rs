use clap::CommandFactory;

use super::*;
use crate::{Arguments, Command as Chosen};

const SHIPPED: &str = include_str!("../../../../deploy/catena.toml");

fn settings(text: &str) -> Result<Settings> {
    Settings::parse("catena.toml".as_ref(), text.as_bytes(), &Arguments::command())
}

fn choose(text: &str, line: &str) -> Chosen {
    Arguments::read(&settings(text).unwrap(), line.split(' ')).unwrap().command
}

#[test]
fn a_flag_overrides_a_section_which_overrides_the_top() {
    let text = r#"
        managers = ["10.0.0.1:7000", "10.0.0.2:7000"]
        credentials = "server.pem"
        encrypt-bulk = true
        [mount]
        credentials = "client.pem"
        read-ahead-mib = 1_000
    "#;
    let Chosen::Mount(mount) = choose(text, "catena mount /mnt") else { panic!() };
    assert_eq!((mount.client.managers.len(), mount.client.read_ahead_mib), (2, 1000));
    assert!(mount.client.encrypt_bulk && mount.client.credentials == Path::new("client.pem"));

    let line = "catena mount --managers 10.0.0.3:7000 --read-ahead-mib 0 --encrypt-bulk=false /mnt";
    let Chosen::Mount(mount) = choose(text, line) else { panic!() };
    assert_eq!((mount.client.managers.len(), mount.client.read_ahead_mib), (1, 0));
    assert!(!mount.client.encrypt_bulk);
}

#[test]
fn a_files_store_is_that_of_one_volume() {
    for (path, more, volume) in
        [("catena.toml", "", 0), ("catena.toml", "[meta]\nvolume = 2", 2), ("volume-1.toml", "", 1)]
    {
        let text = format!("store = '/store'\n{more}");
        let file = Settings::parse(path.as_ref(), text.as_bytes(), &Arguments::command()).unwrap();
        assert_eq!(Vec::from_iter((0..3).filter(|&it| file.store_of_volume(it).is_some())), [volume]);
    }
}

#[test]
fn each_slip_is_named_with_its_line_and_what_would_do() {
    for (text, message) in [
        ("\n[storage", "line 2: this is not TOML"),
        ("[storrage]", "line 1: there is no section [storrage]; the sections are storage,"),
        ("[storage]\n\ndrive = '/a'", "line 3: there is no setting `drive` in [storage]; use one of name,"),
        ("volume = 1", "there is no setting `volume` above the sections"),
        ("[admin]\naccept-data-loss = true", "use one of managers, credentials"),
        (
            "managers = ['10.0.0.1']",
            "`managers` cannot be \"10.0.0.1\" (invalid socket address syntax); it takes a list of IP:PORT",
        ),
        ("managers = []", "`managers` takes a list of IP:PORT"),
        ("[manager]\ncopies = 0", "`copies` cannot be \"0\" (0 is not in 1..=8)"),
        ("[meta]\nlisten = ['10.0.0.1:1']", "`listen` takes one IP:PORT"),
        ("[storage]\ndrive-gib = -1", "`drive-gib` cannot be \"-1\""),
        (
            "store = '10.0.0.1:2379'",
            "write https://HOST:PORT,...?tls=DIR (or http://HOST:PORT,... without TLS) for etcd",
        ),
        (
            "store = 'https:/10.0.0.1:2379'",
            "`store` cannot be \"https:/10.0.0.1:2379\" (write https://HOST:PORT",
        ),
        ("[storage]\ndomain = ''", "line 2: `domain` cannot be \"\" (it is empty)"),
        ("[storage]\nname = ''", "line 2: `name` cannot be \"\" (it is empty)"),
        ("[storage]\nname\u{a0}= 'a'", "a special space (U+00A0)"),
        ("[storage]\nname = \u{201c}a\u{201d}", "a character (U+201C)"),
        ("log-format = 'xml'", "it takes text or json"),
        ("log-level = 'loud'", "`log-level` cannot be \"loud\""),
        ("encrypt-bulk = 'yes'", "it takes true or false"),
    ] {
        let error = format!("{:#}", settings(text).err().unwrap_or_else(|| panic!("{text} passed")));
        assert!(error.starts_with("catena.toml, line ") && error.contains(message), "{error}");
    }
}

#[test]
fn a_file_in_another_encoding_is_refused_with_its_line() {
    for (bytes, line) in [(&b"[storage]\n# Z\xfcrich\n"[..], 2), (b"\xff\xfe[\0", 1)] {
        let error = Settings::parse("catena.toml".as_ref(), bytes, &Arguments::command()).err().unwrap();
        assert!(
            error.to_string().starts_with(&format!("catena.toml, line {line}: this is not UTF-8")),
            "{error}"
        );
    }
}

/// In the shipped file, a setting that is commented out has no space after its `#`.
#[test]
fn the_shipped_file_is_right_with_every_setting_in_force_and_shows_the_true_defaults() {
    settings(SHIPPED).unwrap();
    let is_setting = |line: &&str| line.starts_with(|letter: char| letter.is_ascii_lowercase());
    let lines: Vec<_> =
        SHIPPED.lines().map(|line| line.strip_prefix('#').filter(is_setting).unwrap_or(line)).collect();
    let (all, program) = (settings(&lines.join("\n")).unwrap(), Arguments::command());
    assert!(all.entries.len() > 20);
    for Entry { section, key, values } in &all.entries {
        let (_, flag) =
            keys(section.as_deref(), &program).into_iter().find(|(known, _)| known == key).unwrap();
        assert!(
            flag.get_default_values().iter().zip(values).all(|(default, shown)| default == &shown[..]),
            "{key}"
        );
    }
    for line in ["catena storage", "catena manager", "catena meta", "catena mount /mnt", "catena status"] {
        Arguments::read(&all, line.split(' ')).unwrap();
    }
}
