//! All that this crate sends or stores through serde, for the test that pins its bytes.

use serde::{Deserialize, Serialize};

use crate::{command, group_log, layout, marker, refetch, starts, tickets, wire};

#[derive(Serialize, Deserialize)]
pub struct Pinned(Kind);

#[derive(Serialize, Deserialize)]
#[allow(clippy::large_enum_variant)]
enum Kind {
    Message(wire::Message),
    Reshape(command::Reshape),
    Record(layout::Record),
    LogState(group_log::LogState),
    Stamp(marker::Stamp),
    Starts(starts::Starts),
    Tickets(tickets::Tickets),
    Records(refetch::LoggedRecords),
}

#[cfg(test)]
mod tests {
    use tidewell_model::storage::{Period, Table};

    use crate::command::{Row, RowWriter, TABLES};
    use crate::{Packer, wire};

    fn hex(bytes: &[u8]) -> String {
        bytes.iter().map(|byte| format!("{byte:02x}")).collect()
    }

    #[test]
    fn what_is_encoded_by_hand_has_not_changed() {
        let envelope = [&[1][..], &Vec::from_iter((1..=5).flat_map(u64::to_be_bytes)), &[1]].concat();
        let (header, _) = wire::decode(tidewell_model::NodeId(1), &envelope).unwrap();
        let wire::Header { start, synced, heard, .. } = header;
        assert_eq!([start.number, start.boot, synced, heard.boot, heard.token], [1, 2, 3, 4, 5]);
        let mut again = Vec::new();
        wire::start_envelope(header, &mut again);
        assert_eq!(again, envelope);

        let mut rows = RowWriter::with_capacity(0);
        TABLES.into_iter().for_each(|table| rows.push(Row { table, key: b"k", value: None }));
        rows.push(Row { table: Table::Period(Period([1, 2, 3, 4])), key: b"k", value: Some(b"v") });
        let deletions = String::from_iter((0..5).map(|table| format!("0{table}01000000ffffffff6b")));
        assert_eq!(hex(rows.written()), format!("01{deletions}070100000001000000010203046b76"));

        let document = |last: u8| bytes::Bytes::from_iter((0..200).chain([last]));
        let mut rows = RowWriter::with_capacity(0);
        rows.push(Row { table: Table::Data, key: b"12345678a\0dx", value: Some(&document(1)) });
        assert_eq!(
            hex(&Packer::default().pack(rows.written())),
            format!("03df01db0111000a31323334353637386100026478c901{}", hex(&document(1)))
        );
        assert_eq!(
            hex(&crate::packed::delta_entry(b"12345678a\0dx", &document(0), &document(1))),
            "03df012431000a31323334353637386100026478c9011176f36cc714ebdee30000c8010101c90100"
        );
    }
}
