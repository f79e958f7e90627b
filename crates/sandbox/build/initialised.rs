//! Rewrites the guest so that its memory starts out initialised, and so that compiled programs can import the functions
//! that stencils call.

use std::collections::BTreeSet;
use std::convert::Infallible;

use anyhow::Result;
use wasm_encoder::reencode::{Error, Reencode, utils};
use wasm_encoder::{ConstExpr, DataSection, ExportKind, ExportSection, Module};
use wasmparser::{DataSectionReader, ExportSectionReader, Operator, Parser, Payload, Validator};

use crate::abi::{CARD_TABLE_BYTES, INITIAL_MEMORY_BYTES, STACK_BYTES, STENCIL};

pub fn rewrite(wasm: &[u8], image: &[u8]) -> Result<Vec<u8>> {
    assert_eq!(image.len(), INITIAL_MEMORY_BYTES, "initialising must not grow the memory");
    let mut module = Module::new();
    Initialised { image, called: called_by_stencils(wasm)? }.parse_core_module(
        &mut module,
        Parser::new(0),
        wasm,
    )?;
    Ok(module.finish())
}

fn called_by_stencils(wasm: &[u8]) -> Result<BTreeSet<u32>> {
    let functions = Validator::new().validate_all(wasm)?.as_ref().function_count();
    let (mut stencils, mut called, mut first_own, mut next) = (BTreeSet::new(), BTreeSet::new(), 0, 0);
    for payload in Parser::new(0).parse_all(wasm) {
        match payload? {
            Payload::ExportSection(exports) => stencils.extend(
                exports.into_iter().flatten().filter(|it| it.name.starts_with(STENCIL)).map(|it| it.index),
            ),
            Payload::CodeSectionStart { count, .. } => {
                (first_own, next) = (functions - count, functions - count)
            }
            Payload::CodeSectionEntry(body) => {
                for operator in
                    body.get_operators_reader()?.into_iter().take_while(|_| stencils.contains(&next))
                {
                    if let Operator::Call { function_index } = operator? {
                        called.extend(Some(function_index).filter(|&it| it >= first_own));
                    }
                }
                next += 1;
            }
            _ => {}
        }
    }
    Ok(called)
}

struct Initialised<'a> {
    image: &'a [u8],
    called: BTreeSet<u32>,
}

impl Reencode for Initialised<'_> {
    type Error = Infallible;

    fn parse_export_section(
        &mut self,
        exports: &mut ExportSection,
        own: ExportSectionReader<'_>,
    ) -> Result<(), Error> {
        for &function in &self.called {
            exports.export(&function.to_string(), ExportKind::Func, function);
        }
        utils::parse_export_section(self, exports, own)
    }

    fn parse_data_section(&mut self, data: &mut DataSection, _: DataSectionReader<'_>) -> Result<(), Error> {
        let start = CARD_TABLE_BYTES + STACK_BYTES;
        let end = self.image.iter().rposition(|&byte| byte != 0).expect("the engine has data") + 1;
        data.active(0, &ConstExpr::i32_const(start as i32), self.image[start..end].iter().copied());
        Ok(())
    }

    fn data_count(&mut self, _: u32) -> Result<u32, Error> {
        Ok(1)
    }
}
