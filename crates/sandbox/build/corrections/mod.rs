//! Where the engine departs from the language, each as its text and what replaces it. `tests/differential` and
//! `tests/programs` show them. The longer replacements are in `guest/corrections.h`.

mod parameters;
mod runtime;
mod sloppy;
mod syntax;
mod variables;

/// In order, since some change the text of earlier ones.
pub const ALL: &[&[(&str, &str)]] = &[
    variables::SCOPES,
    parameters::PARAMETERS,
    sloppy::WITH_AND_EVAL,
    sloppy::BLOCK_FUNCTIONS,
    sloppy::CLASSES,
    sloppy::DIRECTIVE,
    variables::DECLARATIONS,
    variables::CONSTANTS,
    syntax::GRAMMAR,
    runtime::ITERATORS,
    runtime::LOOP_HEADS,
    runtime::VALUES,
    runtime::SORTING,
    runtime::DATES,
    runtime::STACK,
    runtime::LAST_MATCH,
    runtime::ARGUMENTS,
];
