//! The versions that this build supports, and what it says when the cluster has another.

use tidewell_model::Message;
use tidewell_model::version::{Build, Version, Versions};

use crate::protocol::ToMember;

pub const VERSIONS: Versions = match cfg!(feature = "next") {
    false => Versions::OF_THIS_RELEASE,
    true => Versions::OF_THIS_RELEASE.next(),
};

pub(crate) fn own_build() -> Build {
    Build { release: env!("CARGO_PKG_VERSION").into(), versions: VERSIONS }
}

pub fn why_unsupported(version: Version) -> String {
    let advice = match version > VERSIONS.newest {
        true => "its upgrade has been finalized, so start this node with the later release",
        false => {
            "first upgrade to the release before this one and run `tidewell cluster finalize`, \
             or stop all nodes before any starts with this release"
        }
    };
    let release = own_build().release;
    format!("the cluster has version {version}, and tidewell {release} supports only {VERSIONS}: {advice}")
}

/// Stops the node that sends it to itself, since it has met that version.
pub fn stop_for(version: Version) -> Message {
    ToMember::Denied(why_unsupported(version)).into()
}
