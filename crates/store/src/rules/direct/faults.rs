//! Injected load faults. They are stored in the space, so they outlive leaders and executors.

use tidewell_model::request::LoadFault;
use tidewell_model::{ErrorCode, Text};

use crate::format::rows::{FAULTS, Fault};
use crate::part;
use crate::problem::{Problem, Result, absent_if_malformed};
use crate::rules::Edit;

const MAX_FAULTS: usize = 256;

impl Edit<'_, part::Commits> {
    /// Replaces any fault on the same prefix.
    pub fn inject_fault(&mut self, prefix: Text, mode: LoadFault) -> Result<()> {
        let mut faults = absent_if_malformed(self.stored.get(&FAULTS, &()))?.unwrap_or_default();
        faults.retain(|fault| fault.prefix != prefix);
        if faults.len() >= MAX_FAULTS {
            let message = format!("the space has reached the limit of {MAX_FAULTS} injected faults");
            return Err(Problem::refused(ErrorCode::LimitExceeded, message));
        }
        faults.push(Fault { prefix, mode, injected_at: self.setting.now.wall });
        self.put(&FAULTS, &(), &faults);
        *self.header.has_faults_mut() = true;
        Ok(())
    }

    pub fn clear_faults(&mut self) {
        self.delete(&FAULTS, &());
        *self.header.has_faults_mut() = false;
    }
}
