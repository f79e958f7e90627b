//! Runs of free loopback ports, for clusters that start side by side.
//!
//! A port that is free now may be taken by the time a node binds it, or while a killed node is down.
//! So ports come from below the range that the kernel hands out, in blocks, and a block belongs to
//! whoever holds the UDP port of its first number. That claim ends with its process.

use std::io;
use std::net::{Ipv4Addr, UdpSocket};
use std::ops::Range;

use anyhow::{Context, Result};
use tokio::net::TcpSocket;

const PORTS: Range<u16> = 10_000..32_000;
const BLOCK: u16 = 100;
/// The stores of `cli/tests/stored` dial their former addresses in this block until they learn the new ones.
const STORED_BLOCK: u16 = 18_600;
const ATTEMPTS: usize = 1_000;

/// Consecutive ports that no other user of this module gets while it lives.
#[derive(Debug)]
pub struct Ports {
    pub first: u16,
    _claims: Vec<UdpSocket>,
}

impl Ports {
    pub fn reserve(count: usize) -> Result<Self> {
        let total = PORTS.len() / usize::from(BLOCK);
        let blocks = count.div_ceil(BLOCK.into()).max(1);
        anyhow::ensure!(blocks <= total, "{count} ports are more than one machine can spare");
        (0..ATTEMPTS)
            .find_map(|_| {
                let first = PORTS.start + BLOCK * rand::random_range(0..=total - blocks) as u16;
                Self::claim(first..first + BLOCK * blocks as u16)
            })
            .with_context(|| format!("found no {count} free ports in a row in {PORTS:?}"))
    }

    fn claim(ports: Range<u16>) -> Option<Self> {
        if ports.contains(&STORED_BLOCK) {
            return None;
        }
        let firsts = ports.clone().step_by(BLOCK.into());
        let claims: Option<_> =
            firsts.map(|port| UdpSocket::bind((Ipv4Addr::LOCALHOST, port)).ok()).collect();
        let claimed = Self { first: ports.start, _claims: claims? };
        ports.into_iter().all(|port| try_to_bind(port).is_ok()).then_some(claimed)
    }
}

/// It does not listen: a child that another thread is starting holds every socket for a moment longer.
fn try_to_bind(port: u16) -> io::Result<()> {
    let socket = TcpSocket::new_v4()?;
    socket.set_reuseaddr(true)?;
    socket.bind((Ipv4Addr::LOCALHOST, port).into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reserved_block_cannot_be_claimed_again() {
        let ports = Ports::reserve(150).unwrap();
        let second_block = ports.first + BLOCK;
        assert!(Ports::claim(second_block..second_block + BLOCK).is_none());
    }

    #[test]
    fn a_port_with_a_listener_is_not_free() {
        let listener = std::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        assert!(try_to_bind(listener.local_addr().unwrap().port()).is_err());
    }
}
