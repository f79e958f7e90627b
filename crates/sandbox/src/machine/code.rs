//! Gives a machine the compiled functions of its image, and takes away those of the image before.

use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use anyhow::{Context as _, Result};
use wasmtime::{Instance, Ref};

use super::Machine;
use crate::hot::{Compiled, MOST_COMPILATIONS};

/// A store cannot let go of an instance. So a machine that has had more than this is not used again.
pub const MOST_INSTALLED: usize = 2 * MOST_COMPILATIONS;

impl Machine {
    pub(super) fn install(&mut self, all: &[Arc<Compiled>]) -> Result<()> {
        let (size, store) = (self.table.size(&self.store), &mut self.store);
        self.table.fill(&mut *store, self.table_size, Ref::Func(None), size - self.table_size)?;
        let missing = all.last().map_or(0, |it| u64::from(it.table_end).saturating_sub(size));
        at_once(self.table.grow_async(&mut *store, missing, Ref::Func(None)))?;
        // Filling the table is WebAssembly too, and would give way at the end of a run's slice.
        let run = store.data_mut().run.take();
        for compiled in all {
            let imports =
                compiled.module.imports().map(|it| self.instance.get_export(&mut *store, it.name()));
            let imports =
                imports.collect::<Option<Vec<_>>>().context("the engine lacks an import of compiled code")?;
            self.installed.push(compiled.clone());
            at_once(Instance::new_async(&mut *store, &compiled.module, &imports))?;
        }
        store.data_mut().run = run;
        Ok(())
    }

    /// The machine code that it keeps alive without using it.
    pub(super) fn stale_code_bytes(&self) -> usize {
        let own = self.image.as_ref().map_or(&[][..], |image| &image.compiled);
        self.installed
            .iter()
            .filter(|it| !own.iter().any(|own| Arc::ptr_eq(own, it)))
            .map(|it| it.bytes)
            .sum()
    }
}

pub(super) fn at_once<T>(future: impl Future<Output = T>) -> T {
    match std::pin::pin!(future).poll(&mut Context::from_waker(Waker::noop())) {
        Poll::Ready(result) => result,
        Poll::Pending => unreachable!("only a run suspends"),
    }
}
