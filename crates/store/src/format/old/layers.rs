//! A program's layers of settings, where they have no row of their own.
//!
//! Before version 7 only the values in force were stored. Marks in the annotation told whose each was, and the record of
//! the space's release had the two parts of the config. That loses nothing for a program that has only its own layer.

use tidewell_model::backup::SavedProgram;
use tidewell_model::bounds::Bounds;
use tidewell_model::config::{merged, own_part};
use tidewell_model::layers::{Layer, Layers};
use tidewell_model::marks::{Field, Marks};
use tidewell_model::program::Program;
use tidewell_model::{Name, Text};

use crate::format::releases::{Adopted, AdoptedProgram};

/// `adopted` is what the space's release has under that name, or had.
pub fn of_program(program: &Program, annotation: &str, adopted: Option<&AdoptedProgram>) -> Layers {
    let (marks, is_released) = (Marks::parse(annotation), adopted.is_some());
    let mut layers = Layers { own: Layer::of(program), is_released, ..Layers::default() };
    if marks.is_some() || is_released {
        let (marks, mut base) = (marks.unwrap_or_default(), Layer::default());
        for field in Field::ALL {
            if !marks.keeps(field, layers.own.value(field).as_ref(), None) {
                base.copy(field, &layers.own);
                layers.own.clear(field);
            }
        }
        if let Some(AdoptedProgram { config, own_config, .. }) = adopted {
            // A project's deploy may have replaced the release's.
            let (whole, own) = (&program.config, own_config.as_ref());
            base.config = Some(if merged(config, own) == *whole { config } else { whole }.clone());
            layers.own.config = own.filter(|own| own_part(whole, own).is_none()).cloned();
        }
        layers.base = Some(base);
    }
    layers.drop_empty_values();
    layers
}

pub fn of_saved(saved: &SavedProgram, release: Option<&Adopted>) -> Layers {
    let SavedProgram { name, code, config, accept_from, bounds, annotation } = saved.clone();
    let program = Program { code: code.hash, manifest: Default::default(), config, accept_from, bounds };
    of_program(&program, &annotation, release.and_then(|it| it.live(&name)))
}

/// From the notes of its removal.
pub fn of_removed(accept_from: Vec<Text>, bounds: Bounds, adopted: Option<&AdoptedProgram>) -> Layers {
    let last = Layer { config: None, accept_from: Some(accept_from), bounds };
    let Some(AdoptedProgram { config, own_config, .. }) = adopted else {
        return Layers { own: last, ..Layers::default() };
    };
    let mut own = Layer { config: own_config.clone(), ..Layer::default() };
    let mut base = Layer { config: Some(config.clone()), ..last };
    own.bounds.is_paused = std::mem::take(&mut base.bounds.is_paused);
    Layers { base: Some(base), own, is_released: true, ..Layers::default() }
}

/// Puts what marks cannot say into the record of the space's release. True if that has changed.
pub fn note(adopted: &mut Adopted, name: &Name, layers: &Layers) -> bool {
    match adopted.programs.get_mut(name) {
        Some(AdoptedProgram { own_config, parked: None, .. }) => {
            std::mem::replace(own_config, layers.own.config.clone()) != *own_config
        }
        // Another program has taken the name.
        Some(_) if !layers.is_released => adopted.programs.remove(name).is_some(),
        _ => false,
    }
}

/// Marks cannot tell a bound that has outlasted a release from one of that release, so it becomes the space's own.
pub fn as_marks_keep_them(mut layers: Layers) -> Layers {
    let base = layers.base.clone().unwrap_or_default();
    for field in std::mem::take(&mut layers.unreleased_bounds) {
        if !layers.own.has(field) {
            layers.own.copy(field, &base);
        }
    }
    layers
}

/// What the record of a release keeps of a program that it has removed.
pub fn parked(program: &Program, layers: &Layers) -> Option<(Program, Text)> {
    let marks =
        layers.marks().filter(|_| layers.own != Layer::default() || program.bounds != *Bounds::NONE)?;
    Some((Program { manifest: Default::default(), ..program.clone() }, marks.to_string().into()))
}
