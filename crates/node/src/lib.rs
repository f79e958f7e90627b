//! Threads, sockets and timers that drive the cores.
