use rayon::prelude::*;
use tidewell_lab::sim::run_seed;

#[test]
fn the_first_seeds_keep_every_promise() {
    (0..120).into_par_iter().for_each(|seed| {
        run_seed(seed).unwrap_or_else(|error| panic!("seed {seed}: {error:#}"));
    });
}

#[test]
fn a_seed_repeats_itself_message_for_message() {
    (0..10).into_par_iter().for_each(|seed| {
        assert_eq!(run_seed(seed).unwrap(), run_seed(seed).unwrap(), "seed {seed}");
    });
}
