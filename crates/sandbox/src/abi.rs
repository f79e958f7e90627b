//! What the host and the guest agree on. The build script includes this file too, and hands its
//! names to the C glue and the prelude, so that each number stands once.

// Each of the two users needs only a part.
#![allow(dead_code)]

use std::num::NonZeroUsize;

/// Memory is reset in cards of `1 << CARD_SHIFT` bytes.
pub const CARD_SHIFT: u32 = 8;
/// A write starts less than this many bytes after the address that is marked for it.
pub const MARK_WINDOW: u32 = 48;
/// The card table lies at address 0, with one byte for each card of the largest memory.
pub const CARD_TABLE_BYTES: usize = MAX_MEMORY_BYTES >> CARD_SHIFT;
/// Room for the C stack, which follows the card table and grows down towards it.
/// It is far more than `guest/hot/depth.h` allows by its own count.
pub const STACK_BYTES: usize = 3 << 20;
/// The card table, the stack, the initialised engine, and enough heap for a small run.
pub const INITIAL_MEMORY_BYTES: usize = 81 << 16;
/// The engine's share and a run's.
pub const MAX_MEMORY_BYTES: usize = 72 << 20;
/// How many lists of keys a tape can refer back to.
pub const SHAPE_SLOTS: usize = 64;
pub const VALUE_NESTING: usize = 64;
/// The name of the program's module in the engine's stack traces.
pub const MODULE_NAME: &str = "program.js";

/// Code that is made from a longer text is not kept.
pub const MADE_TEXT_BYTES: usize = 16 << 10;

/// How many functions one run can count heat for.
pub const HEAT_ENTRIES: usize = 1024;
/// The entry that all functions from kept bytecode share. Those before it are not read.
pub const HEAT_OF_KEPT_CODE: usize = 2;
/// The most parameters and variables that a compiled function has, and the most operands that it holds at once.
pub const MOST_SLOTS: u32 = 1024;
pub const MOST_PLACES: u32 = 60;
// Sets of operands are passed as bits.
const _: () = assert!(MOST_PLACES < u64::BITS);
pub const STEP_BYTES: usize = 32;
/// Starts the names under which the guest exports its stencils.
pub const STENCIL: &str = "stencil ";
pub const TABLE: &str = "__indirect_function_table";
pub const STACK_POINTER: &str = "__stack_pointer";

/// The settings that precompiled code and the engine that loads it must share.
pub fn engine_config() -> wasmtime::Config {
    let mut config = wasmtime::Config::new();
    config.epoch_interruption(true).wasm_backtrace_max_frames(None::<NonZeroUsize>);
    config.native_unwind_info(false).generate_address_map(false).wasm_branch_hinting(true);
    config
}

macro_rules! numbered {
    ($(#[$doc:meta])* $name:ident { $($(#[$variant_doc:meta])* $variant:ident,)* }) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        #[repr(u8)]
        pub enum $name { $($(#[$variant_doc])* $variant,)* }

        impl $name {
            pub const ALL: &[Self] = &[$(Self::$variant,)*];

            pub fn from_number(number: usize) -> Option<Self> {
                Self::ALL.get(number).copied()
            }
        }
    };
}

numbered! {
    /// Starts each item of a tape, the form in which values cross between host and guest. Lengths
    /// and counts are little-endian `u32`. Towards the guest a container follows its members, so that
    /// it is built at its final size; towards the host it precedes them and is closed by `End`.
    Tag {
        Undefined,
        Null,
        False,
        True,
        /// An `i32`.
        Int,
        /// An `f64`.
        Float,
        /// A length and decimal digits.
        BigInt,
        /// A length and the text of a number that is to stay as it is. To the guest, then an `f64`.
        Spelt,
        /// To the host: before the string of a `JSON.rawJSON`.
        RawJson,
        /// A length and that many bytes.
        Latin1,
        /// To the guest: a length and that many bytes.
        Utf8,
        /// To the host: a length in bytes and the code units.
        Utf16,
        /// To the guest, with a count.
        Array,
        /// To the guest, with the slot of its keys.
        Object,
        /// To the guest: a slot, a count and that many distinct strings, each after a byte that says
        /// whether its value is a view.
        Keys,
        /// To the guest: an object in which a key repeats, with a count and that many keys.
        LooseObject,
        /// The number of a value that is still text on the host. To the guest, that of a property.
        View,
        /// To the guest: the number of the view of an object in an array.
        Element,
        End,
        /// Ends a part of a tape to the guest, which asks for the next.
        More,
        /// Ends a tape to the guest whose value describes an error to throw.
        Throw,
        /// A whole tape to the guest: the run has failed, and only its stack is still wanted.
        Abort,
        /// A whole tape to the guest: it is to call `wait`, and then to repeat its call.
        Wait,
        /// These three end a tape to the host at a value that is not JSON.
        Cycle,
        TooDeep,
        /// With the name of its class.
        Opaque,
    }
}

numbered! {
    /// What the guest can ask of the host.
    Call {
        // From the glue, which passes plain bytes.
        Input,
        Bytecode,
        TakeReply,
        Loaded,
        Library,
        Steps,
        Made,
        // The course of a run.
        Begin,
        Return,
        Threw,
        NoHandler,
        Stack,
        // `ctx`.
        Space,
        Program,
        Config,
        Event,
        User,
        Claims,
        Get,
        GetMany,
        List,
        Index,
        More,
        OpenView,
        OpenElements,
        Set,
        Delete,
        Send,
        Cancel,
        Request,
        Reject,
        // Globals.
        Log,
        Now,
        Random,
        Uuid,
        RandomBytes,
        // The globals in guest/library/ and guest/lazy/ whose answers are the same for every run.
        Intl,
        Compare,
        Locale,
        ChangeCase,
        ParseUrl,
        ChangeUrl,
        ParseQuery,
        NameEncoding,
        Decode,
        Hash,
    }
}

numbered! {
    /// The files in `guest/lazy/`.
    Library {
        Blobs,
        Buffer,
        Events,
        Fields,
        Messages,
        Readable,
        Subtle,
        Timers,
        Writable,
    }
}

numbered! {
    /// The guest describes a hot function in steps, which work on a stack of operands and on a frame of slots.
    StepKind {
        /// Starts one. `detail` is its frame's size, `operand` the slots' count and offset, `keeps` the room for
        /// operands, and `target` its address. The steps up to `Body` are taken when it returns.
        Function,
        Body,
        /// Starts a regular expression, whose other steps are labels and stencils. `detail` is the kind of its text,
        /// and `target` its address.
        Pattern,
        /// The target of the jumps with the same `detail`.
        Label,
        Jump,
        /// Jumps if the flag on the stack equals `operand`.
        Branch,
        Not,
        Return,
        Unreachable,
        /// Pushes `operand`.
        Constant,
        /// Pushes the slot `detail`. A stencil checks that it has been declared.
        Get,
        /// Gives a slot its first value. Until then it holds whatever was on the stack.
        Init,
        Put,
        Undeclare,
        Release,
        /// Pops some operands and pushes `detail` of them, in the order of the bytes of `operand`.
        Shuffle,
        /// Pastes a stencil. It finds the operands in memory that are more than its parameters.
        Apply,
        /// The same, for a stencil that passes its operands on to other code. That may replace those that have a count,
        /// and the stencil's operand has a bit for each of them.
        Call,
        /// Pastes a stencil that works on the whole stack in memory, and leaves `keeps` operands there.
        InMemory,
    }
}

numbered! {
    /// What keeps a value alive.
    Hold {
        /// There is no value.
        Nothing,
        /// The outcome of a test, as 0 or 1.
        Flag,
        /// It has no count of references.
        Plain,
        /// Something that lasts as long as the call, or a variable that only this function assigns to.
        Stable,
        /// Something that any effect may change.
        Lent,
        /// A count of its own.
        Owned,
    }
}

numbered! {
    /// The imports that stencils call, and that compiled code has something else in place of.
    Hole {
        Frame,
        /// The address after the last operand.
        Top,
        Operand,
        Detail,
        /// The address after the step's instruction.
        Next,
        Callee,
        This,
        NewTarget,
        ArgumentCount,
        Arguments,
        /// A bit for each argument whose count the caller does not need.
        Spare,
        /// Goes on with the exception that has been thrown.
        Fail,
        /// Returns a value at once.
        Leave,
        // For regular expressions. There `Fail` goes back to the last choice.
        Search,
        Captures,
        Position,
        TextEnd,
        Undo,
        SetPosition,
        SetUndo,
        SetLabel,
        Width,
        /// The number of the label that the step can come back to.
        Choice,
        Jump,
        Answer,
    }
}
