//! Pins the bytes of every variant of every message and row. A release must read and write what the one before does.

mod samples;

use std::collections::BTreeSet;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tidewell_model::version::{Version, Versions};
use tidewell_model::{Message, wire};

fn path_of(name: &str, version: Version) -> String {
    format!("{}/tests/pins/{name}-{version}.txt", env!("CARGO_MANIFEST_DIR"))
}

fn released(name: &str) -> String {
    std::fs::read_to_string(path_of(name, Versions::OF_THIS_RELEASE.oldest)).unwrap()
}

/// Earlier pins only keep the samples in their order.
const FIRST_PINNED: Version = 5;

fn compare(name: &str, describe: impl FnOnce(&[String]) -> String) {
    let read = |version| std::fs::read_to_string(path_of(name, version)).unwrap();
    let releases = Vec::from_iter((FIRST_PINNED..=Versions::OF_THIS_RELEASE.oldest).map(read));
    let (released, path) = (released(name), path_of(name, Versions::OF_THIS_RELEASE.newest));
    let now = describe(&releases);
    let lines = BTreeSet::from_iter(now.lines());
    for line in released.lines() {
        assert!(lines.contains(line), "the release before needs this line of {name}: {line}");
    }
    if std::env::var_os("TIDEWELL_RECORD_FORMAT").is_some() {
        std::fs::write(&path, &now).unwrap();
    }
    let then = std::fs::read_to_string(&path).unwrap();
    let first_difference = now.lines().zip(then.lines()).find(|(now, then)| now != then);
    assert!(now == then, "see docs/storage-format.md before changing {path}: {first_difference:#?}");
}

fn lines_of<T: Serialize + DeserializeOwned>(releases: &[String]) -> String {
    samples::describe(releases, |sample: &T| {
        let bytes = postcard::to_stdvec(sample).unwrap();
        assert_eq!(postcard::to_stdvec(&wire::whole::<T>(&bytes).unwrap()).unwrap(), bytes);
        // The first only tells which of the crate's types it is.
        bytes[1..].to_vec()
    })
}

#[test]
fn the_wire_has_not_changed() {
    let encode = |message: &Message| {
        let mut frame = Vec::new();
        wire::encode(message, &mut frame);
        assert_eq!(Vec::from_iter(wire::decode(frame.clone().into())), [Ok(message.clone())]);
        frame
    };
    compare("wire", |releases| samples::describe(releases, encode) + tidewell_sandbox::EDITION);
}

#[test]
fn the_release_before_takes_what_this_one_compiles_for_its_own() {
    let pins = released("wire");
    assert!(tidewell_sandbox::EDITION.ends_with(&pins[pins.find("//# edition=").unwrap()..]));
}

#[test]
fn what_control_encodes_has_not_changed() {
    compare("control", lines_of::<tidewell_control::Pinned>);
}

#[test]
fn what_copies_encode_has_not_changed() {
    compare("replica", lines_of::<tidewell_replica::Pinned>);
}

#[test]
fn what_the_gateway_keeps_among_the_settings_has_not_changed() {
    #[derive(Serialize, serde::Deserialize)]
    enum Pinned {
        Issuer(tidewell_gateway::Issuer),
    }
    compare("gateway", lines_of::<Pinned>);
}

#[test]
fn what_rows_can_hold_has_not_changed() {
    compare("rows", lines_of::<tidewell_store::Pinned>);
}
