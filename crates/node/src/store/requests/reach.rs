//! Where the operator lets programs' requests go.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::str::FromStr;

use tidewell_model::bounds::HostAndPort;
use url::{Host, Url};

/// A value of `--allow-host`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum AllowedHost {
    Named(HostAndPort),
    /// Those that a program's `can` names, at public addresses only.
    Public,
}

impl FromStr for AllowedHost {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        if text == "public" { Ok(Self::Public) } else { text.parse().map(Self::Named) }
    }
}

/// The addresses that may be dialled for a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reach {
    Any,
    Public,
}

#[derive(Debug)]
pub struct NotPublic;

impl std::fmt::Display for NotPublic {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("the request's host has no public address, and the nodes' --allow-host does not name it")
    }
}

impl std::error::Error for NotPublic {}

impl Reach {
    /// `None` if the host is not allowed at all.
    pub fn of(allowed: &[AllowedHost], url: &Url, is_granted: bool) -> Option<Self> {
        if allowed.iter().any(|it| matches!(it, AllowedHost::Named(host) if host.allows(url))) {
            return Some(Self::Any);
        }
        (is_granted && allowed.contains(&AllowedHost::Public)).then_some(Self::Public)
    }

    /// An address in a URL is dialled as it is. Those of a name are judged by the resolver.
    pub fn admits_host_of(self, url: &Url) -> bool {
        match url.host() {
            Some(Host::Ipv4(address)) => self.admits(address.into()),
            Some(Host::Ipv6(address)) => self.admits(address.into()),
            name => name.is_some(),
        }
    }

    pub fn admits(self, address: IpAddr) -> bool {
        match address {
            _ if self == Self::Any => true,
            IpAddr::V4(address) => is_public_v4(address),
            IpAddr::V6(address) => is_public_v6(address),
        }
    }
}

/// By IANA's registry of addresses for special purposes.
fn is_public_v4(address: Ipv4Addr) -> bool {
    let is_special = matches!(
        address.octets(),
        [0 | 224.., ..] | [100, 64..128, ..] | [192, 0, 0, _] | [192, 88, 99, _] | [198, 18 | 19, ..]
        // Each of Azure's machines finds its own host here.
        | [168, 63, 129, 16]
    );
    let is_local = address.is_private() || address.is_loopback() || address.is_link_local();
    !(is_special || is_local || address.is_documentation())
}

fn is_public_v6(address: Ipv6Addr) -> bool {
    match address.segments() {
        // NAT64 stands for the address in its last bits.
        [0x64, 0xff9b, 0, 0, 0, 0, ..] => is_public_v4(Ipv4Addr::from_bits(address.to_bits() as u32)),
        // Tunnels, which may end anywhere, and documentation.
        [0x2001, ..0x200 | 0xdb8, ..] | [0x2002 | 0x3fff, ..] => false,
        [first, ..] => (0x2000..0x4000).contains(&first),
    }
}

/// These only judge addresses, and dial none.
#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_addresses_of_the_internet_are_public_however_they_are_spelt() {
        let is_public = |host| Reach::Public.admits_host_of(&format!("http://{host}/").parse().unwrap());
        let others = "0.0.0.0 0 10.1.2.3 100.64.0.0 100.127.255.255 127.0.0.1 127.1 2130706433 0x7f.1 0177.0.0.1 \
            127.0.0.1. 168.63.129.16 169.254.169.254 172.16.0.0 172.31.255.255 192.0.0.192 192.0.2.1 192.168.0.1 \
            198.19.0.1 203.0.113.1 224.0.0.1 255.255.255.255 [::] [::1] [::ffff:10.0.0.1] [::10.0.0.1] [fe80::1] \
            [fd00:ec2::254] [ff02::1] [64:ff9b::10.0.0.1] [64:ff9b:1::1] [2001::1] [2001:db8::1] [2002:a00:1::]";
        others.split_whitespace().for_each(|host| assert!(!is_public(host), "{host}"));
        let public =
            "11.0.0.0 100.63.255.255 100.128.0.0 172.32.0.0 223.255.255.1 [2a00::1] [64:ff9b::11.0.0.1]";
        public.split_whitespace().for_each(|host| assert!(is_public(host), "{host}"));
    }

    #[test]
    fn public_adds_only_hosts_that_are_granted() {
        let reach = |flags: &[&str], url: &str, is_granted| {
            let allowed: Vec<_> = flags.iter().map(|flag| flag.parse().unwrap()).collect();
            Reach::of(&allowed, &url.parse().unwrap(), is_granted)
        };
        assert_eq!(reach(&["a.test", "public"], "http://a.test", false), Some(Reach::Any));
        assert_eq!(reach(&["a.test", "public"], "http://b.test", true), Some(Reach::Public));
        assert_eq!(reach(&["a.test", "public"], "http://b.test", false), None);
        assert_eq!(reach(&["public"], "http://public", false), None);
        assert_eq!(reach(&["a.test"], "http://b.test", true), None);
    }
}
