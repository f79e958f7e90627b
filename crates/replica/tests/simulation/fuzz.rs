//! A target for `cargo bolero`. Under `cargo test` it gets a second of random inputs.

use std::cell::RefCell;
use std::rc::Rc;

use bolero::TypeGenerator;
use tidewell_model::storage::{Table, Txn};

use crate::chaos::tiny;
use crate::cluster::{Cluster, Disk};
use crate::history::key;

const MAX_MOVES: usize = 40;

#[derive(Clone, Debug, TypeGenerator)]
enum Move {
    Run(u8),
    Write(u8),
    Restart(u8),
    Wipe(u8),
    /// Replaces bytes of a later envelope.
    Tamper(Splice),
}

#[derive(Clone, Debug, TypeGenerator)]
struct Splice {
    envelopes_spared: u8,
    at: u8,
    removed: u8,
    inserted: Vec<u8>,
}

impl Splice {
    fn apply(self, envelope: &[u8]) -> Vec<u8> {
        let (start, rest) = envelope.split_at(envelope.len().min(self.at.into()));
        [start, &self.inserted, rest.get(self.removed.into()..).unwrap_or_default()].concat()
    }
}

/// Envelopes are changed on their way to live copies, which elect, recover and pull snapshots meanwhile.
#[test]
fn envelopes() {
    bolero::check!().with_type::<Vec<Move>>().cloned().for_each(|moves| {
        let mut cluster = Cluster::new(0, 3, 1, tiny);
        let splices = Rc::new(RefCell::new(Vec::<Splice>::new()));
        let due = splices.clone();
        cluster.tamper = Some(Box::new(move |envelope| {
            let mut due = due.borrow_mut();
            if let Some(splice) = due.pop_if(|splice| splice.envelopes_spared.is_multiple_of(16)) {
                *envelope = splice.apply(envelope).into();
            } else if let Some(splice) = due.last_mut() {
                splice.envelopes_spared -= 1;
            }
        }));
        for next in moves.into_iter().take(MAX_MOVES) {
            match next {
                Move::Run(span) => cluster.run(4 * u64::from(span)),
                Move::Write(size) => write(&mut cluster, size),
                Move::Restart(node) => cluster.restart(usize::from(node % 3)),
                Move::Wipe(node) => cluster.restart_with(usize::from(node % 3), Disk::default()),
                Move::Tamper(splice) => splices.borrow_mut().push(splice),
            }
        }
        cluster.run(500);
    });
}

fn write(cluster: &mut Cluster, size: u8) {
    for node in 0..3 {
        if let Some(mut leader) = cluster.core(node).leader(1) {
            leader.put(Table::Data, &key(0, size.into()), &vec![size; 8 * usize::from(size)]);
        }
    }
    cluster.step();
}
