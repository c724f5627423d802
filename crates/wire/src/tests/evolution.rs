//! A later release talks to a server that lacks some of its fields and variants.

use super::*;

struct LaterEcho;

impl Service for LaterEcho {
    const NAME: &'static str = Echo::NAME;
    type Request = LaterAsk;
    type Response = Answer;
    type Message = Result<u32, ()>;
}

#[derive(Serialize, Deserialize)]
enum LaterAsk {
    WhoAmI,
    Repeat(String, usize),
    WaitForRelease,
    Added { text: String },
}

#[test]
fn an_unknown_field_is_skipped_and_a_missing_one_gets_its_default() {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Earlier {
        kept: u32,
    }
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Later {
        kept: u32,
        #[serde(default)]
        added: Vec<String>,
        optional: Option<u8>,
    }
    let later = [1, 2].map(|kept| Later { kept, added: vec!["new".into()], optional: Some(3) });
    let earlier = [1, 2].map(|kept| Earlier { kept });
    let defaulted = [1, 2].map(|kept| Later { kept, added: Vec::new(), optional: None });
    assert_eq!(encoding::decode(&encoding::encode(&earlier)), Ok(defaulted));
    assert_eq!(encoding::decode(&encoding::encode(&later)), Ok(earlier));
}

#[test]
fn a_digest_keeps_all_its_128_bits() {
    let digest = catena_types::RangeDigest { after: None, last: Default::default(), sum: u128::MAX - 1 };
    assert_eq!(encoding::decode(&encoding::encode(&digest)), Ok(digest));
}

#[test]
fn huge_lengths_and_deep_nesting_are_errors() {
    let huge = |kind: u8| [&[kind][..], &[0x7f; 8]].concat();
    for bytes in [huge(0x5b), huge(0x7b), huge(0x9b), huge(0xbb), vec![0x81; 1 << 20], vec![0xc0; 1 << 20]] {
        let outcome = encoding::decode::<Vec<Vec<u64>>>(&bytes);
        assert!(matches!(outcome, Err(encoding::DecodeError::Malformed(_))), "{outcome:?}");
    }
}

#[test]
fn an_unknown_request_or_message_harms_no_other_call_on_its_connection() {
    let cluster = Cluster::new();
    let (server, node) = cluster.start();
    let (address, caller) = (server.address(), Caller::<LaterEcho>::new(&cluster.client, server.address()));
    let bystander = caller.clone();
    let waiting = runtime().spawn(async move { bystander.call(&LaterAsk::WaitForRelease, TIMEOUT).await });
    eventually(|| node.waiting.load(SeqCst) == 1);

    assert!(caller.send(&Ok(1)));
    let added = LaterAsk::Added { text: "new".into() };
    assert_eq!(caller.call_blocking(&added, TIMEOUT), Err(Error::Unsupported { address }));
    assert!(node.messages.lock().is_empty());

    let call = |version| runtime().block_on(caller.call_if_at_least(version, &LaterAsk::WhoAmI, TIMEOUT));
    assert_eq!(runtime().block_on(caller.protocol_version()), Ok(PROTOCOL_VERSION));
    assert!(call(PROTOCOL_VERSION).is_ok());
    assert_eq!(call(PROTOCOL_VERSION + 1), Err(Error::Unsupported { address }));

    node.release.send_replace(true);
    assert_eq!(runtime().block_on(waiting).unwrap(), Ok(Answer::Released));
}

#[test]
fn an_unknown_header_is_answered_and_the_bytes_after_it_are_not_taken_for_requests() {
    let cluster = Cluster::new();
    let (server, node) = cluster.start();
    let mut lane = LanePool::new(&cluster.client).get(server.address(), soon()).unwrap();
    assert_eq!(lane.peer().protocol_version, PROTOCOL_VERSION);
    lane.queue(&LaterAsk::Added { text: "new".into() }).unwrap();
    lane.queue(&0_usize).unwrap();
    lane.send_bytes(&vec![0; 1 << 20]).unwrap();
    assert_eq!(lane.receive::<Role>().unwrap_err().kind(), io::ErrorKind::Unsupported);
    assert_eq!(node.most_lanes_in_service.load(SeqCst), 0);
}
