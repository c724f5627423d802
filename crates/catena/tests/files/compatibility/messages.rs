//! Every message, in both directions.
//!
//! - **From the last release:** each recorded sample decodes.
//! - **To the last release:** encoded again, it has every recorded value in the same place, and differs only by further
//!   fields, which that release skips.
//! - **The meaning is the same:** each recorded field and variant still has its position, name and type.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

use catena_wire::manager::Manager;
use catena_wire::meta::Meta;
use catena_wire::{OLDEST_PROTOCOL_VERSION, PROTOCOL_VERSION, Service, encoding, storage};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_cbor_2::Value;

use super::recorded;
use super::tracer::trace;

/// The first line of `shapes.txt` is this, and the recorded protocol version.
const VERSION_LINE: &str = "protocol ";

/// Decodes a sample with the current code, and encodes it again.
type Reencode = fn(&[u8]) -> Result<Vec<u8>, String>;

/// A release's messages, as they are recorded.
#[derive(Default)]
pub struct Recording {
    shapes: BTreeSet<String>,
    /// By the path of the variant that each is for.
    samples: BTreeMap<String, Vec<u8>>,
}

/// The current code's messages.
#[derive(Default)]
pub struct Messages {
    pub recording: Recording,
    types: BTreeSet<&'static str>,
    reencoders: BTreeMap<String, Reencode>,
}

impl Messages {
    /// The outermost types. Everything inside them is found by tracing.
    fn all() -> Self {
        Self::default()
            .with::<catena_wire::Hello>("hello")
            .with::<catena_wire::Acceptance>("acceptance")
            .with_service::<Manager>()
            .with_service::<Meta>()
            .with_service::<catena_storage::ChainService>()
            .with::<storage::Request>("lane-request")
            .with::<storage::Response>("lane-response")
            .with::<catena_storage::PeerData>("lane-peer-data")
            .with::<catena_storage::PeerBytes>("lane-peer-bytes")
            .with::<catena_storage::PeerAck>("lane-peer-ack")
            .with::<catena_client::ProxyRequest>("proxy-request")
            .with::<catena_client::ProxyReply>("proxy-reply")
            // This is also what a `PackedChain` holds.
            .with_stored::<catena_types::Chain>("stored-chain")
            .with_stored::<catena_types::ChunkState>("stored-chunk-state")
            .with_stored::<catena_manager::planner::Record>("stored-manager-record")
            .with_stored::<catena_meta::decisions::Change>("stored-meta-change")
    }

    fn with_service<S: Service>(self) -> Self {
        self.with::<S::Request>(&format!("{}-request", S::NAME))
            .with::<S::Response>(&format!("{}-response", S::NAME))
            .with::<S::Message>(&format!("{}-message", S::NAME))
    }

    pub fn with<T: Serialize + DeserializeOwned>(self, name: &str) -> Self {
        self.add::<T>(name, encoding::encode, |bytes| {
            encoding::decode::<T>(bytes)
                .map(|value| encoding::encode(&value))
                .map_err(|error| error.to_string())
        })
    }

    /// A stored type can contain a message's type, which then cannot gain a field.
    fn with_stored<T: Serialize + DeserializeOwned>(self, name: &str) -> Self {
        self.add::<T>(
            name,
            |value| postcard::to_stdvec(value).unwrap(),
            |bytes| {
                let value = postcard::from_bytes::<T>(bytes).map_err(|error| error.to_string())?;
                Ok(postcard::to_stdvec(&value).unwrap())
            },
        )
    }

    fn add<T: DeserializeOwned>(mut self, name: &str, encode: fn(&T) -> Vec<u8>, reencode: Reencode) -> Self {
        let (trace, values) = trace::<T>(name);
        self.recording.shapes.extend(trace.shapes);
        self.recording.samples.extend(values.iter().map(|(path, value)| (path.clone(), encode(value))));
        self.types.extend(trace.types);
        self.reencoders.insert(name.into(), reencode);
        self
    }

    /// Why these messages do not work with a release's. Empty if they do.
    pub fn conflicts_with(&self, release: &Recording) -> Vec<String> {
        let changed = release.shapes.difference(&self.recording.shapes);
        let changed = changed.map(|shape| format!("was moved, renamed, retyped or removed: {shape}"));
        let unreadable = release.samples.iter().filter_map(|(path, sample)| {
            self.check_sample(path, sample).err().map(|problem| format!("{problem}: {path}"))
        });
        changed.chain(unreadable).collect()
    }

    fn check_sample(&self, path: &str, sample: &[u8]) -> Result<(), String> {
        let name = path.split(['.', '/', '?', '[', '(']).next().unwrap();
        let reencode = self.reencoders.get(name).ok_or("is no longer a message")?;
        let ours = reencode(sample).map_err(|error| format!("cannot be decoded ({error})"))?;
        let value = |bytes| serde_cbor_2::from_slice(bytes).unwrap();
        let is_same =
            ours == sample || !name.starts_with("stored-") && extends(&value(&ours), &value(sample));
        if is_same { Ok(()) } else { Err("is now encoded differently".into()) }
    }
}

/// Whether `new` is `old`, apart from further fields.
fn extends(new: &Value, old: &Value) -> bool {
    match (new, old) {
        (Value::Map(new), Value::Map(old)) => {
            old.iter().all(|(field, old)| new.get(field).is_some_and(|new| extends(new, old)))
        }
        (Value::Array(new), Value::Array(old)) => {
            new.len() == old.len() && new.iter().zip(old).all(|(new, old)| extends(new, old))
        }
        _ => new == old,
    }
}

pub fn record() {
    let Recording { shapes, samples } = Messages::all().recording;
    let shapes = String::from_iter(shapes.into_iter().map(|shape| shape + "\n"));
    fs::write(recorded("shapes.txt"), format!("{VERSION_LINE}{PROTOCOL_VERSION}\n{shapes}")).unwrap();
    let hex = |bytes: &[u8]| String::from_iter(bytes.iter().map(|byte| format!("{byte:02x}")));
    let samples = String::from_iter(samples.iter().map(|(path, bytes)| format!("{path} {}\n", hex(bytes))));
    fs::write(recorded("samples.txt"), samples).unwrap();
}

/// The recorded protocol version and messages.
fn last_release() -> (u16, Recording) {
    let [shapes, samples] =
        ["shapes.txt", "samples.txt"].map(|name| fs::read_to_string(recorded(name)).unwrap());
    let (version, shapes) = shapes.strip_prefix(VERSION_LINE).unwrap().split_once('\n').unwrap();
    let sample = |line: &str| {
        let (path, hex) = line.split_once(' ').unwrap();
        let byte = |start| u8::from_str_radix(&hex[start..start + 2], 16).unwrap();
        (path.to_owned(), (0..hex.len()).step_by(2).map(byte).collect())
    };
    let (shapes, samples) =
        (shapes.lines().map(String::from).collect(), samples.lines().map(sample).collect());
    (version.parse().unwrap(), Recording { shapes, samples })
}

#[track_caller]
fn assert_none(problems: &[String], advice: &str) {
    assert!(problems.is_empty(), "{advice}\n{}", problems.join("\n"));
}

#[test]
fn messages_pass_to_and_from_the_last_release() {
    let (ours, (version, release)) = (Messages::all(), last_release());
    assert_none(&ours.conflicts_with(&release), "See \"Change a message\" in CONTRIBUTING.md.");

    assert!(
        (OLDEST_PROTOCOL_VERSION..=PROTOCOL_VERSION).contains(&version),
        "The last release has protocol version {version}, and would be refused."
    );
    if PROTOCOL_VERSION == version {
        let added = ours.recording.shapes.difference(&release.shapes);
        let added = Vec::from_iter(added.filter(|shape| !shape.starts_with("stored-")).cloned());
        assert_none(
            &added,
            "Raise PROTOCOL_VERSION by one, so that a sender can tell which peers know these.",
        );
    }
}

#[test]
fn every_message_survives_its_own_encoding() {
    let ours = Messages::all();
    assert_none(&ours.conflicts_with(&ours.recording), "A `Range` or a `Duration` needs `as_pair`.");
    let is_ambiguous = |shape: &&String| shape.contains("??") || shape.ends_with("? = nothing");
    let sent = ours.recording.shapes.iter().filter(|shape| !shape.starts_with("stored-"));
    let ambiguous = Vec::from_iter(sent.filter(is_ambiguous).cloned());
    assert_none(&ambiguous, "CBOR encodes `Some(None)` and `Some(())` as `None`. Use an enum.");
}

#[test]
fn every_type_that_is_declared_among_the_messages_is_checked() {
    let sources =
        ["wire/src", "types/src", "chain/src", "storage/src", "chunk-client/src", "client/src/proxy"];
    // The first two are encoded as other types, which are checked. The others are not sent.
    let exempt = ["Layout", "Stripe", "Place", "Role"];
    let (crates, reached) = (Path::new(env!("CARGO_MANIFEST_DIR")).join(".."), Messages::all().types);
    let mut declared = Vec::new();
    sources.iter().for_each(|source| find_decoded_types(&crates, Path::new(source), &mut declared));
    assert!(declared.len() > 100, "the search has missed most types: {declared:?}");
    declared
        .retain(|path| !reached.contains(&path[..]) && !exempt.contains(&path.rsplit(':').next().unwrap()));
    assert_none(&declared, "No checked message contains these. Add the outermost to `Messages::all`.");
}

/// Adds the Rust paths of the types in a file or directory that derive `Deserialize`.
fn find_decoded_types(crates: &Path, source: &Path, found: &mut Vec<String>) {
    if source.file_stem().unwrap() == "tests" {
        return;
    }
    if let Ok(entries) = fs::read_dir(crates.join(source)) {
        return entries
            .for_each(|entry| find_decoded_types(crates, &source.join(entry.unwrap().file_name()), found));
    }
    let module = source.with_extension("").display().to_string();
    let module = module.replace("/src", "").replace("/mod", "").replace("/lib", "").replace('/', "::");
    let text = fs::read_to_string(crates.join(source)).unwrap();
    for item in text.split("\n#[derive(").skip(1) {
        let (derived, rest) = item.split_once(")]").unwrap();
        let mut words = rest.split(|letter: char| !letter.is_alphanumeric());
        if derived.contains("Deserialize") && words.any(|word| word == "struct" || word == "enum") {
            found.push(format!("catena_{}::{}", module.replace('-', "_"), words.next().unwrap()));
        }
    }
}
