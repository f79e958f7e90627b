//! Compiling and running programs.
