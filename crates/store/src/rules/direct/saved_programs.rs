//! Putting a backup's programs back into a closed space.
//!
//! Those of the release in force stay, with their timers and events, and get only the backup's own layer. No program's
//! bounds or senders widen, or one that was stopped would act as soon as the space opens.

use std::sync::Arc;

use tidewell_model::backup::SavedProgram;
use tidewell_model::bounds::Deployer;
use tidewell_model::layers::{Layer, Layers};
use tidewell_model::program::{Code, Manifest};
use tidewell_model::{CodeHash, Name, Text};

use super::replacement::Replacement;
use crate::format::releases::Adopted;
use crate::part;
use crate::problem::{Result, absent_if_malformed};
use crate::rules::Edit;

const NEEDS_RIGHTS: &str = "was not restored, since its code needs rights that have been taken away";
const NAME_IS_RELEASED: &str = "was not restored, since the space's release has a program of that name";
const LEFT_THE_RELEASE: &str = "was not restored, since the release in force no longer has it";
const STAYS_NARROWER: &str =
    "keeps the narrower rights, `acceptFrom`, lower limit or pause that it was given later";

/// What a program is to become.
struct Wish {
    /// `None` leaves the name vacant.
    code: Option<(CodeHash, Manifest)>,
    /// To be stored in the space.
    source: Option<Arc<Code>>,
    layers: Layers,
    annotation: Text,
}

impl Edit<'_, part::Programs> {
    /// For one that the backup lacks.
    pub(in crate::rules) fn take_program_back(&mut self, name: Name) -> Result<()> {
        let adopted = self.adopted()?;
        if adopted.live(&name).is_none() || self.release_in_force(&adopted).is_none() {
            return self.remove_program(name).map(drop);
        }
        let wish = self.wish_for_released(&name, &adopted, None, Layers::default(), Text::default())?;
        self.fulfil(&name, &adopted, wish).map(drop)
    }

    /// Says in words what has not been put back.
    pub(in crate::rules) fn put_program_back(
        &mut self,
        SavedProgram { name, code, annotation, .. }: SavedProgram,
        layers: Layers,
    ) -> Result<Option<&'static str>> {
        let adopted = self.adopted()?;
        let wish = match (self.release_in_force(&adopted), adopted.live(&name)) {
            (Some(_), Some(released)) if layers.base.is_none() && released.code != code.hash => {
                return self.take_program_back(name).map(|()| Some(NAME_IS_RELEASED));
            }
            (Some(_), Some(_)) => {
                self.wish_for_released(&name, &adopted, Some(code.hash), layers, annotation)?
            }
            (Some(release), None)
                if layers.is_released
                    && !release.programs.contains_key(&name)
                    && !self.has_code(&name, code.hash)? =>
            {
                if !matches!(self.program(&name), Ok(None)) {
                    self.remove_program(name)?;
                }
                return Ok(Some(LEFT_THE_RELEASE));
            }
            _ => Wish {
                code: Some((code.hash, code.manifest.clone())),
                source: Some(code),
                layers,
                annotation,
            },
        };
        self.fulfil(&name, &adopted, wish)
    }

    /// For a space that opens without the release in force. The programs of the backup's release get no right that this one
    /// has withdrawn, and one whose code needs such a right waits for it.
    pub(in crate::rules) fn hold_to_refused_release(&mut self) -> Result<()> {
        let adopted = self.adopted()?;
        let Some(release) = self.release_in_force(&adopted) else { return Ok(()) };
        let mut replacements = Vec::new();
        for (name, released) in release.programs.iter().filter(|(name, _)| adopted.live(name).is_none()) {
            let Some(present) = absent_if_malformed(self.program(name))? else { continue };
            let Some(before) =
                self.stored.layers(name, Some(&present), &adopted)?.filter(|it| it.is_released)
            else {
                continue;
            };
            let (mut layers, annotation) = (before.clone(), present.annotation.clone());
            layers.hold_to(&released.program);
            let code = (present.program.code, present.program.manifest.clone());
            replacements.push(match self.check_code(name, &layers.in_force().bounds, &code.1) {
                Ok(_) => {
                    Replacement::new(name, Some(present), code, [before, layers], annotation, Deployer::Admin)
                }
                Err(_) => Replacement::removal(name, Some(present), layers),
            });
        }
        if replacements.is_empty() { Ok(()) } else { self.replace_programs(replacements).map(drop) }
    }

    fn has_code(&mut self, name: &Name, code: CodeHash) -> Result<bool> {
        Ok(absent_if_malformed(self.program(name))?.is_some_and(|it| it.program.code == code))
    }

    /// A patch or removal that came after the backup ends. A space that lacks its release gets that code as it opens.
    fn wish_for_released(
        &mut self,
        name: &Name,
        adopted: &Adopted,
        saved_code: Option<CodeHash>,
        saved: Layers,
        annotation: Text,
    ) -> Result<Wish> {
        let present = absent_if_malformed(self.program(name))?;
        let layers =
            saved.on_release_of(&self.stored.layers(name, present.as_deref(), adopted)?.unwrap_or_default());
        let release = self.release_in_force(adopted).filter(|it| it.id == adopted.adoption.id);
        let released = release.as_ref().and_then(|it| Some(&it.programs.get(name)?.program));
        let present = present.as_ref().map(|it| &it.program);
        let program = present.filter(|it| Some(it.code) == saved_code).or(released).or(present);
        Ok(Wish { code: program.map(|it| (it.code, it.manifest.clone())), source: None, layers, annotation })
    }

    fn fulfil(&mut self, name: &Name, adopted: &Adopted, wish: Wish) -> Result<Option<&'static str>> {
        let Wish { code, source, mut layers, annotation } = wish;
        let present = absent_if_malformed(self.program(name))?;
        let before = self.stored.layers(name, present.as_deref(), adopted)?;
        let wanted = layers.in_force();
        if let Some(before) = &before {
            layers = layers.narrowed_by(before);
        }
        let Layer { accept_from, bounds, .. } = layers.in_force();
        let remark =
            ((&accept_from, &bounds) != (&wanted.accept_from, &wanted.bounds)).then_some(STAYS_NARROWER);
        let Some(code) = code else { return self.keep_layers(name, &layers).map(|()| remark) };
        if self.check_code(name, &bounds, &code.1).is_err() {
            return Ok(Some(NEEDS_RIGHTS));
        }
        self.note_patches(vec![(name.clone(), Some(code.0))])?;
        let layers = [before.unwrap_or_default(), layers];
        let replacement = Replacement::new(name, present, code, layers, annotation, Deployer::Admin);
        self.replace_programs(vec![replacement.storing(source)])?;
        self.forget_previous(name).map(|()| remark)
    }
}
