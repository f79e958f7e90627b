//! All that this crate sends or stores through serde, for the test that pins its bytes.

use serde::{Deserialize, Serialize};

use crate::{atlas, badge, fence, protocol};

#[derive(Serialize, Deserialize)]
pub struct Pinned(Kind);

#[derive(Serialize, Deserialize)]
#[allow(clippy::large_enum_variant)]
enum Kind {
    ToMember(protocol::ToMember),
    ToController(protocol::ToController),
    ToForeman(protocol::ToForeman),
    Key(atlas::Key),
    Entry(atlas::Entry),
    Badge(badge::Badge),
    Fences(fence::Packed),
}
