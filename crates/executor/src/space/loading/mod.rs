//! Brings in what runs lack: `loads` what is missing, and `neighbours` what may be next. `unreadable`
//! reports what no copy can give.

mod loads;
mod neighbours;
mod unreadable;
