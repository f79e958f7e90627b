//! Targets for `cargo bolero`. Under `cargo test` each gets a second of random inputs.

use serde_json::Value;
use tidewell_model::wire::{self, Label, Sealed};
use tidewell_model::{ErrorCode, Json, limits};

fn nesting(value: &Value) -> usize {
    match value {
        Value::Array(items) => 1 + items.iter().map(nesting).max().unwrap_or(0),
        Value::Object(fields) => 1 + fields.values().map(nesting).max().unwrap_or(0),
        _ => 0,
    }
}

/// serde_json's own values are the oracle.
fn check_document(text: &[u8]) {
    let parse = |text: &[u8]| Json::parse(text, "the value", limits::DOC_BYTES);
    match (parse(text), serde_json::from_slice::<Value>(text)) {
        (Ok(json), Ok(value)) => {
            assert_eq!(serde_json::from_slice::<Value>(json.as_bytes()).unwrap(), value);
            assert!(nesting(&value) <= limits::VALUE_NESTING);
            assert_eq!(parse(json.as_bytes()).as_ref(), Ok(&json));
            if let Value::String(_) = value {
                assert_eq!(json, Json::of(&value));
            }
        }
        // Numbers are kept as text, whatever their size.
        (Ok(_), Err(error)) => assert!(error.to_string().starts_with("number out of range"), "{error}"),
        (Err(error), Ok(_)) => {
            let brackets = text.iter().filter(|byte| b"[{".contains(byte)).count();
            assert!(error.code == ErrorCode::LimitExceeded && brackets > limits::VALUE_NESTING, "{error}");
        }
        (Err(_), Err(_)) => {}
    }
}

#[test]
fn documents() {
    bolero::check!().for_each(check_document);
}

/// Random bytes are seldom JSON, and random pieces of it often are.
#[test]
fn documents_from_pieces() {
    const PIECES: [&str; 24] = [
        "[", "]", "{", "}", ",", ":", "\"", "\"k\":", " ", "\n", "\\", "\\\"", "\\u00e9", "\\ud83d",
        "\\ude00", "\\/", "é", "\u{7f}", "-", "0", "12", ".5", "e400", "null",
    ];
    bolero::check!().for_each(|choices| {
        let mut text = String::new();
        for &choice in choices.iter().take(200) {
            text += PIECES[usize::from(choice) % PIECES.len()];
            check_document(text.as_bytes());
        }
    });
}

#[test]
fn messages() {
    bolero::check!().for_each(|bytes: &[u8]| {
        let mut messages: Vec<_> = wire::decode(bytes.to_vec().into()).map_while(Result::ok).collect();
        // Random bytes are seldom a frame, so they are also taken as one message's body.
        for label in [Label::Leader(0), Label::Replica] {
            messages.extend(Sealed { label, body: bytes.to_vec().into() }.open());
        }
        let mut frame = Vec::new();
        messages.iter().for_each(|message| wire::encode(message, &mut frame));
        let labels = wire::split(frame.clone().into()).map(|sealed| sealed.unwrap().label);
        assert!(labels.eq(messages.iter().map(Label::of)));
        assert_eq!(wire::decode(frame.into()).collect::<Result<Vec<_>, _>>(), Ok(messages));
    });
}
