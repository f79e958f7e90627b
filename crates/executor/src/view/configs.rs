//! Programs' large configs, which a space lets go of while memory is short, and loads again like code.
//!
//! In the view, such a program has a stand-in for its config: a mark that no JSON starts with, and the config's hash.
//! So two programs still compare as they did, and equal configs are kept once.

use std::collections::BTreeMap;
use std::rc::Rc;

use tidewell_model::Json;
use tidewell_model::program::Program;

use crate::rare::{Rare, has_a_blank};
use crate::size::KIB;

const MARK: &[u8] = b"#";
const SMALL_CONFIG: usize = KIB;
/// A space always keeps this much. To load one again takes a whole page of programs.
const KEPT_BYTES: usize = 64 * KIB;

/// It is not evicted while a job holds it.
pub struct LargeConfig {
    stand_in: Json,
    pub value: Json,
}

impl LargeConfig {
    pub fn is_of(&self, program: &Program) -> bool {
        self.stand_in == program.config
    }
}

pub fn has_large_config(program: &Program) -> bool {
    program.config.as_bytes().starts_with(MARK)
}

#[derive(Default)]
pub struct Configs {
    by_stand_in: BTreeMap<Vec<u8>, Rc<LargeConfig>>,
    bytes: usize,
}

has_a_blank!(Configs);

impl Configs {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn get(&self, program: &Program) -> Option<Rc<LargeConfig>> {
        self.by_stand_in.get(program.config.as_bytes()).cloned()
    }

    pub fn evict(&mut self) {
        self.by_stand_in.retain(|_, config| {
            let stays = self.bytes <= KEPT_BYTES || Rc::strong_count(config) > 1;
            self.bytes -= if stays { 0 } else { config.value.byte_len() };
            stays
        });
    }
}

/// The program as the view keeps it. Only the store looks at whom it accepts.
pub fn slim(configs: &mut Rare<Configs>, mut program: Program) -> Program {
    program.accept_from = Vec::new();
    if program.config.byte_len() > SMALL_CONFIG {
        let key = [MARK, blake3::hash(program.config.as_bytes()).as_bytes()].concat();
        let value = std::mem::replace(&mut program.config, Json::from_compact(key.clone()));
        let Configs { by_stand_in, bytes } = &mut **configs;
        by_stand_in.entry(key).or_insert_with(|| {
            *bytes += value.byte_len();
            Rc::new(LargeConfig { stand_in: program.config.clone(), value })
        });
    }
    program
}
