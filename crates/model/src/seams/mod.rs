//! Where the cores meet each other, storage, the sandbox, the simulator and the processor.

pub mod mark;
pub mod near;
pub mod prefetch;
pub mod run;
pub mod storage;
pub mod trail;
