//! An instance of the guest. Its only state is its memory and its stack pointer, which the build
//! checks. A reset restores the first and each export starts by setting the second, however the last call ended.

mod cards;
mod code;
mod image;
mod pool;
mod residents;

use std::sync::Arc;
use std::time::Instant;

use anyhow::Context as _;
use rustix::io::Errno;
use tidewell_model::limits::RUN_MEMORY_BYTES;
use tidewell_model::{EventError, EventErrorCode};
use wasmtime::{
    Caller, Engine, Instance, InstancePre, Linker, Memory, Module, ResourceLimiterAsync, Store, Table, Trap,
    TypedFunc, UpdateDeadline, format_err,
};

pub use cards::Snapshot;
pub use image::Image;
pub use pool::{Loan, Pool};

use crate::abi::{self, Call, HEAT_ENTRIES, INITIAL_MEMORY_BYTES};
use crate::calls::{Job, Run, out_of_memory, out_of_stack};
use crate::fiber::{self, FiberStack};
use crate::hot::Compiled;
use crate::made::Kept;
use crate::mailbox::{self, Mailbox};

const WASM_PAGE: usize = 1 << 16;

/// What all machines are made from.
pub struct Blueprint {
    guest: InstancePre<State>,
    /// A new machine's memory, without the zeros at its end.
    base: Arc<[u8]>,
    secret: [u8; 32],
    /// How many places the engine's own functions take.
    pub table_size: u32,
    pub kept: Arc<Kept>,
}

impl Blueprint {
    pub fn new(secret: [u8; 32], kept: Kept) -> anyhow::Result<Self> {
        let mut config = abi::engine_config();
        config.async_stack_size(fiber::BYTES).max_wasm_stack(fiber::GUEST_BYTES);
        let engine = Engine::new(&config)?;
        // SAFETY: these bytes are the output of `precompile_module` in the build script.
        let module = unsafe {
            Module::deserialize(&engine, include_bytes!(concat!(env!("OUT_DIR"), "/guest.cwasm")))
        }?;
        let mut linker = Linker::new(&engine);
        linker.func_wrap("tidewell", "call", answer)?;
        linker.func_wrap_async("tidewell", "wait", |caller, ()| Box::new(wait(caller)))?;
        // wasi-libc imports a few system calls, for messages that only a broken engine prints.
        linker.define_unknown_imports_as_traps(&module)?;
        let mut blueprint = Self {
            guest: linker.instantiate_pre(&module)?,
            base: Arc::new([]),
            secret,
            table_size: 0,
            kept: Arc::new(kept),
        };
        let machine = Machine::new(&blueprint).context("starting the sandbox")?;
        let memory = machine.memory.data(&machine.store);
        let end = memory.iter().rposition(|&byte| byte != 0).context("the engine has no data")? + 1;
        blueprint.base = memory[..end.next_multiple_of(cards::CARD)].into();
        blueprint.table_size = machine.table_size as u32;
        Ok(blueprint)
    }

    /// Whether a machine can take the image's compiled code.
    pub fn try_out(&self, image: &Image) -> anyhow::Result<()> {
        Machine::new(self)?.install(&image.compiled)
    }

    pub fn engine(&self) -> &Engine {
        self.guest.module().engine()
    }
}

#[derive(Clone, Copy)]
pub enum Export {
    Compile,
    Read,
    Load,
    Run,
    DescribeHot,
    CompileMade,
    HoldMade,
}

pub struct Machine {
    store: Store<State>,
    memory: Memory,
    exports: [TypedFunc<(), ()>; 7],
    instance: Instance,
    table: Table,
    table_size: u64,
    /// All the compiled code that it has been given.
    installed: Vec<Arc<Compiled>>,
    /// The address of `heat` in `guest/hot/frames.h`.
    heat_at: usize,
    base: Arc<[u8]>,
    secret: [u8; 32],
    /// The most that one reset has had to restore: a measure of the pages that this machine holds.
    touched_bytes: usize,
    /// What its fiber's stack has grown by, if that has been measured since its last run.
    stack_bytes: Option<usize>,
    /// The snapshot that is in the memory.
    restored: Option<Arc<Snapshot>>,
    /// What a reset goes back to, if not the base. Such a machine serves only modules that have an image.
    image: Option<Arc<Image>>,
    has_reused_image: bool,
    /// Of the largest that it has held.
    image_bytes: usize,
}

struct State {
    kept: Arc<Kept>,
    memory: Option<Memory>,
    run: Option<Run>,
    /// The last reply to the guest. It is kept from run to run for its capacity.
    reply: Vec<u8>,
    /// The guest may stand between a write and its mark. See [`cards`].
    may_owe_marks: bool,
    fiber_stack: FiberStack,
}

impl Machine {
    fn new(blueprint: &Blueprint) -> anyhow::Result<Self> {
        let state = State {
            kept: blueprint.kept.clone(),
            memory: None,
            run: None,
            reply: Vec::new(),
            may_owe_marks: false,
            fiber_stack: FiberStack::default(),
        };
        let mut store = Store::new(blueprint.engine(), state);
        store.limiter_async(|state| state);
        store.epoch_deadline_callback(|mut store| {
            let slice_end = store.data().run.as_ref().and_then(|run| run.mailbox.lock().slice_end);
            let is_due = slice_end.is_some_and(|end| Instant::now() >= end);
            store.data_mut().may_owe_marks |= is_due;
            Ok(if is_due { UpdateDeadline::Yield(1) } else { UpdateDeadline::Continue(1) })
        });
        let instance = code::at_once(blueprint.guest.instantiate_async(&mut store))?;
        let memory = instance.get_memory(&mut store, "memory").context("no memory")?;
        let table = instance.get_table(&mut store, abi::TABLE).context("no table")?;
        let heat = instance.get_global(&mut store, "heat").context("no heat")?;
        let (table_size, heat_at) = (table.size(&store), heat.get(&mut store).unwrap_i32() as usize);
        let mut export = |name| instance.get_typed_func(&mut store, name);
        let exports = [
            export("compile")?,
            export("read_module")?,
            export("load")?,
            export("run")?,
            export("describe_hot")?,
            export("compile_made")?,
            export("hold_made")?,
        ];
        store.data_mut().memory = Some(memory);
        let (base, secret) = (blueprint.base.clone(), blueprint.secret);
        Ok(Self {
            store,
            memory,
            exports,
            instance,
            table,
            table_size,
            installed: Vec::new(),
            heat_at,
            base,
            secret,
            touched_bytes: 0,
            stack_bytes: None,
            restored: None,
            image: None,
            has_reused_image: false,
            image_bytes: 0,
        })
    }

    pub fn begin(&mut self, job: Job, mailbox: Arc<Mailbox>) {
        mailbox.lock().grown_bytes = self.memory.data_size(&self.store) - INITIAL_MEMORY_BYTES;
        self.store.data_mut().run = Some(Run::new(job, mailbox, self.secret));
    }

    pub fn run(&mut self) -> &mut Run {
        self.store.data_mut().run.as_mut().expect("a lent machine has begun a run")
    }

    pub async fn call(&mut self, export: Export) -> Result<(), Box<EventError>> {
        self.store.set_epoch_deadline(1);
        let result = self.exports[export as usize].call_async(&mut self.store, ()).await;
        let trap = result.as_ref().err().and_then(|error| error.downcast_ref::<Trap>()).copied();
        self.store.data_mut().may_owe_marks = trap == Some(Trap::MemoryOutOfBounds);
        match (self.run().failure.take(), result) {
            (_, Err(error)) if is_from_the_system(&error) => system_has_no_memory(error),
            (Some(failure), _) => Err(failure),
            (None, Ok(())) => Ok(()),
            (None, Err(_)) if trap == Some(Trap::StackOverflow) => Err(out_of_stack()),
            (None, Err(error)) => Err(engine_failed(error.root_cause())),
        }
    }

    /// Of the module that was just evaluated.
    pub fn snapshot(&mut self) -> Option<Snapshot> {
        assert!(self.image.is_none(), "modules are evaluated on the base");
        let heap_end = self.run().heap_end?;
        Snapshot::take(self.memory.data_mut(&mut self.store), &self.base, heap_end).ok()
    }

    /// The run, and for each function that has been interpreted its address and its heat.
    pub fn heat(&self) -> Option<(&Run, &[[[u8; 4]; 2]])> {
        let (count, entries) =
            self.memory.data(&self.store)[self.heat_at..].as_chunks::<4>().0.split_first()?;
        let count = (u32::from_le_bytes(*count) as usize).min(HEAT_ENTRIES);
        // The first ones count what cannot be compiled.
        Some((self.store.data().run.as_ref()?, entries.as_chunks().0.get(abi::HEAT_OF_KEPT_CODE + 1..count)?))
    }

    /// Of all the functions that the run has made from kept bytecode.
    pub fn heat_of_kept_code(&self) -> u32 {
        let entries = self.memory.data(&self.store)[self.heat_at..].as_chunks().0[1..].as_chunks().0;
        let [_, count] = entries[abi::HEAT_OF_KEPT_CODE];
        u32::from_le_bytes(count)
    }

    /// The memory that its runs have made resident. After a run it takes a system call.
    fn used_bytes(&mut self) -> usize {
        self.touched_bytes
            + *self.stack_bytes.get_or_insert_with(|| self.store.data().fiber_stack.grown_bytes())
    }

    #[cfg(test)]
    pub fn memory(&self) -> &[u8] {
        self.memory.data(&self.store)
    }

    pub fn base(&self) -> &[u8] {
        &self.base
    }

    pub async fn restore(&mut self, snapshot: Arc<Snapshot>) -> Result<(), Box<EventError>> {
        self.memory_for_module(snapshot.memory_bytes).await?;
        self.restored.insert(snapshot).restore(self.memory.data_mut(&mut self.store));
        Ok(())
    }

    pub async fn hold(&mut self, image: Arc<Image>) -> Result<(), Box<EventError>> {
        self.memory_for_module(image.memory_bytes).await?;
        self.has_reused_image = self.image.as_ref().is_some_and(|held| Arc::ptr_eq(held, &image));
        if !self.has_reused_image {
            image.replace(self.image.as_deref(), self.memory.data_mut(&mut self.store), &self.base);
            self.image_bytes = self.image_bytes.max(image.byte_len());
            let compiled = self.image.insert(image).compiled.clone();
            if !compiled.is_empty() || !self.installed.is_empty() {
                self.install(&compiled).unwrap_or_else(|error| system_has_no_memory(error));
            }
        }
        Ok(())
    }

    pub async fn memory_for_module(&mut self, memory_bytes: usize) -> Result<&mut [u8], Box<EventError>> {
        self.run().heap_end = Some(memory_bytes);
        let missing = memory_bytes.saturating_sub(self.memory.data_size(&self.store));
        if missing > 0 {
            let pages = (missing / WASM_PAGE) as u64;
            self.memory.grow_async(&mut self.store, pages).await.map_err(engine_failed)?;
        }
        Ok(self.memory.data_mut(&mut self.store))
    }

    pub fn reset(&mut self) -> Result<(), Box<EventError>> {
        let memory = self.memory.data_mut(&mut self.store);
        let in_base = |card| cards::base_card(&self.base, card);
        let restored = match &self.image {
            Some(image) => cards::reset(memory, |card| image.card(card).unwrap_or_else(|| in_base(card))),
            None => cards::reset(memory, in_base),
        };
        let mut restored = restored.map_err(|_| engine_failed("it wrote outside its heap"))?;
        if let Some(snapshot) = self.restored.take() {
            snapshot.undo(memory, &self.base);
            restored += snapshot.byte_len();
        }
        self.touched_bytes = self.touched_bytes.max(restored);
        Ok(())
    }
}

/// wasmtime maps a fiber's stack at the first call, and more memory as the guest grows.
fn is_from_the_system(error: &wasmtime::Error) -> bool {
    error.is::<Errno>() || error.is::<std::io::Error>()
}

/// Like any other lack of memory this stops the node. It must not become an event's outcome.
fn system_has_no_memory(cause: impl std::fmt::Display) -> ! {
    panic!("the system has no memory for a run: {cause:#}")
}

fn engine_failed(cause: impl std::fmt::Display) -> Box<EventError> {
    Box::new(EventError::new(
        EventErrorCode::HandlerThrew,
        format!("the program stopped the engine: {cause}"),
    ))
}

/// `host_call` in `glue.c`. Nothing that the guest passes is trusted.
fn answer(
    mut caller: Caller<'_, State>,
    call: u32,
    arguments: u32,
    length: u32,
    reply_at: u32,
    capacity: u32,
) -> wasmtime::Result<u32> {
    let invalid = || format_err!("an invalid call");
    let memory = caller.data().memory.ok_or_else(invalid)?;
    let (memory, State { run, reply, fiber_stack, kept, .. }) = memory.data_and_store_mut(&mut caller);
    let call = Call::from_number(call as usize).ok_or_else(invalid)?;
    // Each export starts with one of these.
    if let (Call::Input | Call::Begin, Some(run)) = (call, &run) {
        *fiber_stack = FiberStack::here();
        run.mailbox.lock().fiber_stack = *fiber_stack;
    }
    if call != Call::TakeReply {
        let arguments = memory.get(arguments as usize..).and_then(|rest| rest.get(..length as usize));
        reply.clear();
        let (run, arguments) = (run.as_mut().ok_or_else(invalid)?, arguments.ok_or_else(invalid)?);
        wasmtime::ensure!(run.answer(call, arguments, reply, kept), "the run has failed");
    }
    if !reply.is_empty() && reply.len() <= capacity as usize {
        cards::write(memory, reply_at as usize, reply).ok_or_else(invalid)?;
    }
    Ok(reply.len() as u32)
}

/// `host_wait` in `glue.c`.
async fn wait(mut caller: Caller<'_, State>) {
    if let Some(run) = &mut caller.data_mut().run {
        mailbox::wait_for_answer(&run.mailbox).await;
        run.must_wait = false;
    }
}

#[async_trait::async_trait]
impl ResourceLimiterAsync for State {
    async fn memory_growing(&mut self, _: usize, desired: usize, _: Option<usize>) -> wasmtime::Result<bool> {
        let Some(run) = &mut self.run else { return Ok(true) };
        let grown = desired.saturating_sub(INITIAL_MEMORY_BYTES);
        if grown > RUN_MEMORY_BYTES {
            run.failure.get_or_insert_with(out_of_memory);
            wasmtime::bail!("the run has failed");
        }
        if grown > crate::growth::SMALL_BYTES {
            mailbox::wait_to_grow(&run.mailbox, grown).await;
        }
        run.mailbox.lock().grown_bytes = grown;
        Ok(true)
    }

    fn memory_grow_failed(&mut self, error: wasmtime::Error) -> wasmtime::Result<()> {
        if is_from_the_system(&error) { system_has_no_memory(error) } else { Err(error) }
    }

    async fn table_growing(&mut self, _: usize, _: usize, _: Option<usize>) -> wasmtime::Result<bool> {
        Ok(true)
    }
}
