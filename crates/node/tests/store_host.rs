//! A store's cores on an in-memory disk, alone in their cluster.

use std::sync::Arc;

use tidewell_model::cluster::MapChange;
use tidewell_model::message::CallId;
use tidewell_model::request::{Commit, Refusal, Request, Response};
use tidewell_model::routing::Route;
use tidewell_model::storage::{HashRange, Table};
use tidewell_model::watch::Target;
use tidewell_model::{DocId, Json, Message, Name, NodeId, Now};
use tidewell_node::cores::store_host::{Config, StoreHost};
use tidewell_replica::Engine;
use tidewell_replica::memory::{MemoryEngine, MemoryLog};

const STORE: NodeId = NodeId(1);
const GATEWAY: NodeId = NodeId(2);
const SHARD: u64 = 1;

struct Store {
    host: StoreHost<MemoryEngine>,
    log: MemoryLog,
    engine: MemoryEngine,
    now: Now,
}

impl Store {
    fn found() -> Self {
        let (log, engine, now) = (MemoryLog::default(), MemoryEngine::default(), Now { mono: 1, wall: 1 });
        let config = Config {
            machine: "machine".into(),
            replica: tidewell_replica::Config::new(STORE, 1, 1),
            shard: tidewell_store::Config::new(
                STORE,
                86_400_000,
                1 << 20,
                tidewell_store::Keyring::new(b"secret", None),
            ),
            placement: Default::default(),
        };
        let mut host = StoreHost::open(config, Arc::new(log.clone()), engine.clone(), now).unwrap();
        let (range, replicas) = (HashRange::ALL, vec![STORE]);
        let routes = vec![Route { shard: SHARD, range, generation: 0, term: 0, leader: None, replicas }];
        host.on_map(&MapChange { routes, is_genesis: true, ..MapChange::default() });
        let mut store = Self { host, log, engine, now };
        store.run();
        store
    }

    /// Lets a second pass, and returns what was sent.
    fn run(&mut self) -> Vec<(NodeId, Message)> {
        let mut sent = Vec::new();
        for _ in 0..100 {
            self.now.mono += 10;
            self.host.set_time(self.now);
            let work = self.host.flush().unwrap();
            self.host.end_round();
            sent.extend(work.messages);
            for batch in work.log {
                let token = batch.token;
                self.log.write(batch);
                self.log.sync(token);
                self.host.replicas().log_synced(token);
            }
            if work.flush_engine {
                self.engine.flush();
                self.host.replicas().engine_flushed();
            }
        }
        sent
    }

    fn call(&mut self, space: &Name, request: Request) -> Result<Response, Refusal> {
        let id = CallId { boot: 1, lane: 0, number: self.now.mono };
        self.host.receive(GATEWAY, Message::Call { id, space: space.clone(), request });
        let reply =
            |(_, message)| if let Message::Reply { result, .. } = message { Some(result) } else { None };
        self.run().into_iter().find_map(reply).expect("every call is answered")
    }
}

/// Its rules would still count the upper spaces as theirs, and vouch for watches of them.
#[test]
fn a_leader_that_cannot_read_what_a_split_takes_away_stops_serving() {
    let mut store = Store::found();
    let mut spaces = ["a", "b"].map(|name| Name::new(name).unwrap());
    spaces.sort_by_key(Name::space_hash);
    let [lower, upper] = &spaces;
    let writes = vec![(DocId::new("doc").unwrap(), Some(Json::of(&1)))];
    let commit = Commit { expect: Vec::new(), writes, user: "user".into(), key: None, skips_triggers: false };
    store.call(upper, Request::Commit(commit)).unwrap();
    store
        .call(upper, Request::Watch { targets: vec![Target::Prefix("".into())], stamp: 1, seen: 0 })
        .unwrap();
    assert!(matches!(store.call(lower, Request::RenewChannel), Ok(Response::Channel(_))));

    let rows = store.engine.snapshot();
    let (table, header) = rows.tables().0.keys().find(|(table, _)| *table == Table::Spaces).unwrap();
    store.engine.fail_reads(*table, header.clone());
    store.host.replicas().split(SHARD, upper.space_hash(), 2).unwrap();
    store.run();
    let renewed = store.call(lower, Request::RenewChannel);
    assert!(matches!(renewed, Err(Refusal::Elsewhere(_))), "{renewed:?}");
}
