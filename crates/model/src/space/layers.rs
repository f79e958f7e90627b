//! A program's settings in two layers: those of its release or project, and the space's own on top of them.
//!
//! Each change writes the layer that it is for, and [`Layers::program`] alone says what is in force.
//! See `journal/layers-of-settings.md`.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::bounds::{Bounds, BoundsChange};
use crate::marks::{Field, Marks};
use crate::program::{Manifest, Program, common_senders};
use crate::{CodeHash, Json, Text, config};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layers {
    /// `None` until a release or a project has deployed the program.
    pub base: Option<Layer>,
    pub own: Layer,
    /// A release has deployed it, so the space's config is laid over the base's. Otherwise it replaces that.
    pub is_released: bool,
    /// The base's bounds that no release of the space's prefix has set. Only a release that names them changes them.
    pub unreleased_bounds: BTreeSet<Field>,
}

/// It has no say in what is `None`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layer {
    pub config: Option<Json>,
    pub accept_from: Option<Vec<Text>>,
    pub bounds: Bounds,
}

impl Layer {
    pub fn of(Program { config, accept_from, bounds, .. }: &Program) -> Self {
        Self { config: Some(config.clone()), accept_from: Some(accept_from.clone()), bounds: bounds.clone() }
    }

    /// As a project spells it.
    pub fn value(&self, field: Field) -> Option<Json> {
        match field {
            Field::Config => self.config.clone(),
            Field::AcceptFrom => self.accept_from.as_ref().map(Json::of),
            Field::Can => self.bounds.can.as_ref().map(|can| Json::of(&can.texts())),
            Field::Limits => {
                self.bounds.cpu_ms.map(|it| Json::of(&crate::bounds::Limits { cpu_ms: Some(it) }))
            }
        }
    }

    pub fn has(&self, field: Field) -> bool {
        match field {
            Field::Config => self.config.is_some(),
            Field::AcceptFrom => self.accept_from.is_some(),
            Field::Can => self.bounds.can.is_some(),
            Field::Limits => self.bounds.cpu_ms.is_some(),
        }
    }

    pub fn copy(&mut self, field: Field, from: &Self) {
        match field {
            Field::Config => self.config.clone_from(&from.config),
            Field::AcceptFrom => self.accept_from.clone_from(&from.accept_from),
            Field::Can => self.bounds.can.clone_from(&from.bounds.can),
            Field::Limits => self.bounds.cpu_ms = from.bounds.cpu_ms,
        }
    }

    pub fn clear(&mut self, field: Field) {
        self.copy(field, &Self::default());
    }

    /// What both allow, with its own config.
    fn within(&self, other: &Self) -> Self {
        let [own, others] = [self, other].map(|it| it.accept_from.as_deref().unwrap_or_default());
        let (accept_from, bounds) = (Some(common_senders(own, others)), self.bounds.within(&other.bounds));
        Self { config: self.config.clone(), accept_from, bounds }
    }
}

fn no_config() -> Json {
    Json::from_compact("{}")
}

impl Layers {
    /// With a config and senders, if only empty ones.
    pub fn in_force(&self) -> Layer {
        let (mut all, own) = (self.base.clone().unwrap_or_default(), &self.own);
        let base_config = all.config.get_or_insert_with(no_config).clone();
        all.accept_from.get_or_insert_default();
        Field::ALL.into_iter().filter(|&field| own.has(field)).for_each(|field| all.copy(field, own));
        if self.is_released {
            all.config = Some(config::merged(&base_config, own.config.as_ref()));
        }
        all.bounds.is_paused = own.bounds.is_paused;
        all
    }

    pub fn program(&self, code: CodeHash, manifest: Manifest) -> Program {
        let Layer { config, accept_from, bounds } = self.in_force();
        let (config, accept_from) = (config.unwrap_or_else(no_config), accept_from.unwrap_or_default());
        Program { code, manifest, config, accept_from, bounds }
    }

    /// `None` if no project or release has deployed the program.
    pub fn own_fields(&self) -> Option<Vec<Field>> {
        self.base.as_ref().map(|_| Field::ALL.into_iter().filter(|&field| self.own.has(field)).collect())
    }

    /// The same as marks.
    pub fn marks(&self) -> Option<Marks> {
        let (base, mut marks) = (self.base.as_ref()?, Marks::default());
        for field in Field::ALL {
            match self.own.has(field) {
                true => marks.set_own(field),
                false => marks.follow(field, base.value(field).as_ref()),
            }
        }
        Some(marks)
    }

    /// A deploy to one space. The values that its `marks` name are a project's, and all others the space's own.
    pub fn give(
        &mut self,
        config: Option<Json>,
        accept_from: Option<Vec<Text>>,
        BoundsChange { can, cpu_ms, is_paused, .. }: BoundsChange,
        marks: Option<&Marks>,
    ) {
        let named = [config.is_some(), accept_from.is_some(), can.is_some(), cpu_ms.is_some()];
        let bounds = Bounds { can: can.flatten(), cpu_ms: cpu_ms.flatten(), is_paused: false };
        let given = Layer { config, accept_from, bounds };
        if marks.is_some() {
            self.base.get_or_insert_default();
        }
        for field in Field::ALL.into_iter().filter(|&field| named[field as usize]) {
            // A bound that is lifted leaves both layers, until a project or release sets it again.
            if given.value(field).is_some_and(|value| !marks.is_some_and(|it| it.names(field, &value))) {
                self.own.copy(field, &given);
            } else {
                self.own.clear(field);
                self.base.iter_mut().for_each(|base| base.copy(field, &given));
                self.unreleased_bounds.remove(&field);
                self.unreleased_bounds.extend((field.is_bound() && given.has(field)).then_some(field));
            }
        }
        self.own.bounds.is_paused = is_paused.unwrap_or(self.own.bounds.is_paused);
        self.drop_empty_values();
    }

    /// Goes back to a config that was in force, with the marks of that time.
    pub fn give_config_back(&mut self, whole: Json, marks: Option<&Marks>) {
        let base = self.base.as_ref().and_then(|it| it.config.as_ref());
        match base.filter(|_| self.is_released && !marks.is_some_and(|it| it.names(Field::Config, &whole))) {
            Some(base) => self.own.config = config::own_part(base, &whole),
            None => self.give(Some(whole), None, BoundsChange::default(), marks),
        }
    }

    /// An empty value is the space's own only where it hides another.
    pub fn drop_empty_values(&mut self) {
        let (is_alone, is_released) = (self.base.is_none(), self.is_released);
        self.own.config.take_if(|it| (is_alone || is_released) && *it == no_config());
        self.own.accept_from.take_if(|it| is_alone && it.is_empty());
    }

    /// Takes a release's settings. For a bound that it has `left_out`, it has the one that it has inherited, if any.
    /// That replaces only an earlier release's, and widens it only if it `may_widen`.
    pub fn release(
        &mut self,
        released: &Program,
        left_out: &BTreeSet<Field>,
        may_widen: impl Fn(Field) -> bool,
    ) {
        let (mut new, old) = (Layer::of(released), self.base.clone().unwrap_or_default());
        let narrow = new.within(&old);
        for field in [Field::Can, Field::Limits] {
            let stays = self.unreleased_bounds.remove(&field)
                || !self.is_released
                || !may_widen(field) && narrow.value(field) != new.value(field);
            if left_out.contains(&field) && old.has(field) && stays {
                new.copy(field, &old);
                self.unreleased_bounds.insert(field);
            }
        }
        self.lay_on(new);
    }

    /// Takes from the base of a backup's release what the one in force does not give.
    pub fn hold_to(&mut self, released: &Program) {
        let Some(base) = &mut self.base else { return };
        let bounds = base.bounds.if_within(&released.bounds);
        let mut held = Layer { bounds, ..base.within(&Layer::of(released)) };
        self.unreleased_bounds.iter().for_each(|&field| held.copy(field, base));
        *base = held;
    }

    /// Puts the own layer on a release's. What the first release has anyway is not the space's own.
    fn lay_on(&mut self, base: Layer) {
        if self.base.is_none() {
            for field in Field::ALL {
                if self.own.value(field) == base.value(field) {
                    self.own.clear(field);
                }
            }
        }
        if let Some(under) = base.config.as_ref().filter(|_| !self.is_released) {
            self.own.config = self.own.config.take().and_then(|whole| config::own_part(under, &whole));
        }
        (self.base, self.is_released) = (Some(base), true);
        self.drop_empty_values();
    }

    /// What is left for the next deploy of a removed program's name, if the space's release has that.
    pub fn only_released_config(self) -> Self {
        let base = Layer { config: self.base.and_then(|it| it.config), ..Layer::default() };
        Self { base: Some(base), is_released: true, ..Self::default() }
    }

    /// For the program of a release that gets the name of a removed one of the space's own.
    pub fn only_bounds(self) -> Self {
        let bounds = Bounds { is_paused: false, ..self.in_force().bounds };
        Self { base: Some(Layer { bounds, ..Layer::default() }), ..Self::default() }
    }

    /// A backup's own layer, on the base of the release that the space has now.
    pub fn on_release_of(mut self, present: &Self) -> Self {
        self.lay_on(present.base.clone().unwrap_or_default());
        Self { unreleased_bounds: present.unreleased_bounds.clone(), ..self }
    }

    /// A backup's layers, so that they allow no more than the `present` ones do. What is withdrawn stays so in the layer that
    /// has withdrawn it, so a release or project can give back only what it has taken.
    pub fn narrowed_by(mut self, present: &Self) -> Self {
        let narrow = self.in_force().within(&present.in_force());
        if present.base.is_some() {
            self.base.get_or_insert_default();
        }
        for field in [Field::AcceptFrom, Field::Can, Field::Limits] {
            let (value, presents) = (narrow.value(field), present.own.value(field));
            let Some(base) = self.base.as_mut().filter(|_| !self.own.has(field)) else {
                self.own.copy(field, &narrow);
                continue;
            };
            if presents.is_some() && (presents == value || base.value(field) != value) {
                self.own.copy(field, &narrow);
            } else if base.value(field) != value {
                base.copy(field, &narrow);
                self.unreleased_bounds.extend(present.unreleased_bounds.get(&field));
            }
        }
        self.own.bounds.is_paused = narrow.bounds.is_paused;
        self.drop_empty_values();
        self
    }
}
