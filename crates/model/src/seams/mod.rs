//! Where the cores meet storage, the sandbox, the simulator and the processor.

pub mod mark;
pub mod prefetch;
pub mod run;
pub mod storage;
