//! Membership and placement.
