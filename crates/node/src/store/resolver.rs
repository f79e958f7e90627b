//! Resolves the names of the hosts that programs call.
//!
//! The system's resolver blocks, and cannot be cancelled. So each name has one look-up at a time, which all its requests
//! share, on a thread of its own rather than in the runtime's blocking pool. Only allowed hosts get here, which bounds the threads.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::task::{Context, Poll};

use futures_util::future::BoxFuture;
use hyper_util::client::legacy::connect::dns::Name;
use parking_lot::Mutex;
use tokio::sync::broadcast;
use tower_service::Service;

use super::requests::{NotPublic, Reach};

type Found = Result<Vec<SocketAddr>, Arc<io::Error>>;

#[derive(Clone)]
pub(super) struct Resolver {
    look_up: fn(&str) -> io::Result<Vec<SocketAddr>>,
    /// What is dialled is what was judged here, so a name gains nothing by changing its address.
    reach: Reach,
    under_way: Arc<Mutex<HashMap<String, broadcast::Sender<Found>>>>,
}

impl Resolver {
    pub fn of_the_system(reach: Reach) -> Self {
        Self { look_up: |name| Ok((name, 0).to_socket_addrs()?.collect()), reach, under_way: Arc::default() }
    }

    fn join_or_start(&self, name: &str) -> io::Result<broadcast::Receiver<Found>> {
        let mut under_way = self.under_way.lock();
        let entry = match under_way.entry(name.to_owned()) {
            Entry::Occupied(entry) => return Ok(entry.get().subscribe()),
            Entry::Vacant(entry) => entry,
        };
        let (resolver, name) = (self.clone(), name.to_owned());
        std::thread::Builder::new().name("resolver".into()).spawn(move || {
            let found = (resolver.look_up)(&name).map_err(Arc::new);
            let sender = resolver.under_way.lock().remove(&name).expect("only this thread removes it");
            // All its requests may have timed out.
            let _ = sender.send(found);
        })?;
        Ok(entry.insert(broadcast::Sender::new(1)).subscribe())
    }
}

impl Service<Name> for Resolver {
    type Response = std::vec::IntoIter<SocketAddr>;
    /// Not `anyhow`'s, which would hide [`NotPublic`] once it is boxed.
    type Error = Box<dyn std::error::Error + Send + Sync>;
    type Future = BoxFuture<'static, Result<Self::Response, Self::Error>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<Result<(), Self::Error>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, name: Name) -> Self::Future {
        let (receiver, reach) = (self.join_or_start(name.as_str()), self.reach);
        Box::pin(async move {
            let mut found = receiver?.recv().await??;
            found.retain(|address| reach.admits(address.ip()));
            if reach == Reach::Public && found.is_empty() {
                return Err(NotPublic.into());
            }
            Ok(found.into_iter())
        })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;
    use std::sync::atomic::{AtomicU16, Ordering};

    use super::*;

    /// It dials nothing.
    #[tokio::test]
    async fn a_name_gives_only_its_public_addresses_each_time_that_it_is_looked_up() {
        static LOOK_UPS: AtomicU16 = AtomicU16::new(0);
        let look_up = |_: &str| {
            let all = ["127.0.0.1:0", "[::ffff:10.0.0.1]:0", "11.0.0.1:0"].map(|it| it.parse().unwrap());
            Ok(all[..3 - usize::from(LOOK_UPS.fetch_add(1, Ordering::Relaxed))].to_vec())
        };
        let mut resolver = Resolver { look_up, reach: Reach::Public, under_way: Arc::default() };
        let found: Vec<_> = resolver.call("turncoat.test".parse().unwrap()).await.unwrap().collect();
        assert_eq!(found, ["11.0.0.1:0".parse().unwrap()]);
        assert!(resolver.call("turncoat.test".parse().unwrap()).await.unwrap_err().is::<NotPublic>());
    }

    #[test]
    fn a_slow_name_has_one_look_up_and_holds_up_neither_other_names_nor_the_blocking_pool() {
        static GATE: Barrier = Barrier::new(2);
        static SLOW_LOOK_UPS: AtomicU16 = AtomicU16::new(0);
        let look_up = |name: &str| match name {
            "slow.test" => {
                let number = SLOW_LOOK_UPS.fetch_add(1, Ordering::Relaxed);
                if number == 0 {
                    GATE.wait();
                }
                Ok(vec![([127, 0, 0, 1], number).into()])
            }
            _ => Err(io::Error::other("no such name")),
        };
        let resolver = Resolver { look_up, reach: Reach::Any, under_way: Arc::default() };
        let resolve = |name: &str| resolver.clone().call(name.parse().unwrap());
        let runtime = tokio::runtime::Builder::new_current_thread().max_blocking_threads(1).build().unwrap();
        runtime.block_on(async {
            let slow: Vec<_> = (0..1_000).map(|_| resolve("slow.test")).collect();
            assert_eq!(resolve("other.test").await.err().unwrap().to_string(), "no such name");
            tokio::task::spawn_blocking(|| GATE.wait()).await.unwrap();
            for found in slow {
                assert_eq!(found.await.unwrap().next().unwrap().port(), 0);
            }
            assert_eq!(resolve("slow.test").await.unwrap().next().unwrap().port(), 1, "nothing is cached");
        });
    }
}
