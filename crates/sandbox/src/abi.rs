//! What the host and the guest agree on. The build script includes this file too, and hands its
//! names to the C glue and the prelude, so that each number stands once.

// Each of the two users needs only a part.
#![allow(dead_code)]

use std::num::NonZeroUsize;

/// Memory is reset in cards of `1 << CARD_SHIFT` bytes.
pub const CARD_SHIFT: u32 = 8;
/// The card table lies at address 0, with one byte for each card of the largest memory.
pub const CARD_TABLE_BYTES: usize = MAX_MEMORY_BYTES >> CARD_SHIFT;
/// Room for the C stack, which follows the card table and grows down towards it.
pub const STACK_BYTES: usize = 1 << 20;
/// The card table, the stack, the initialised engine, and enough heap for a small run.
pub const INITIAL_MEMORY_BYTES: usize = 3 << 20;
/// The engine's share and a run's.
pub const MAX_MEMORY_BYTES: usize = 68 << 20;
/// How many lists of keys a tape can refer back to.
pub const SHAPE_SLOTS: usize = 64;
pub const VALUE_NESTING: usize = 64;
/// The name of the program's module in the engine's stack traces.
pub const MODULE_NAME: &str = "program.js";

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
