//! Finds the stencils in the engine's own WebAssembly, and puts a module together from copies of them.

use std::collections::HashMap;

use anyhow::{Context, Result, bail};
use wasm_encoder::reencode::{Reencode, RoundtripReencoder};
use wasm_encoder::{
    BlockType, CodeSection, ConstExpr, ElementSection, Elements, Encode, EntityType, Function,
    FunctionSection, GlobalType, ImportSection, InstructionSink, MemoryType, RawSection, RefType, TableType,
    ValType,
};
use wasmparser::{
    ElementItems, ElementKind, ExternalKind, FuncType, FunctionBody, Operator, Parser, Payload, TypeRef,
};

use crate::abi::{self, Hole};

/// The engine before its writes were given marks.
const ENGINE: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/guest.wasm"));

/// A function of the engine, by its index.
#[derive(Clone, Copy)]
pub struct Stencil(u32);

#[derive(Default)]
pub struct Stencils {
    type_section: &'static [u8],
    types: Vec<FuncType>,
    /// The index of each function's type.
    functions: Vec<u32>,
    holes: Vec<Option<Hole>>,
    bodies: Vec<FunctionBody<'static>>,
    by_name: HashMap<&'static str, u32>,
    table: HashMap<u32, u32>,
}

impl Stencils {
    pub fn of_the_engine() -> Result<Self> {
        let mut it = Self::default();
        for payload in Parser::new(0).parse_all(ENGINE) {
            match payload? {
                Payload::TypeSection(types) => {
                    it.type_section = &ENGINE[types.range()];
                    it.types = types.into_iter_err_on_gc_types().collect::<Result<_, _>>()?;
                }
                Payload::ImportSection(imports) => {
                    for import in imports.into_imports() {
                        let import = import?;
                        let TypeRef::Func(kind) = import.ty else { continue };
                        it.functions.push(kind);
                        it.holes.push(Hole::ALL.iter().copied().find(|it| format!("{it:?}") == import.name));
                    }
                }
                Payload::FunctionSection(kinds) => {
                    kinds.into_iter().try_for_each(|kind| kind.map(|kind| it.functions.push(kind)))?
                }
                Payload::ExportSection(exports) => {
                    for export in exports {
                        let export = export?;
                        let name = export
                            .name
                            .strip_prefix(abi::STENCIL)
                            .filter(|_| export.kind == ExternalKind::Func);
                        it.by_name.extend(name.map(|name| (name, export.index)));
                    }
                }
                Payload::ElementSection(elements) => {
                    for element in elements {
                        let element = element?;
                        let (ElementKind::Active { offset_expr, .. }, ElementItems::Functions(functions)) =
                            (element.kind, element.items)
                        else {
                            continue;
                        };
                        let Operator::I32Const { value } = offset_expr.get_operators_reader().read()? else {
                            continue;
                        };
                        for (place, function) in (value as u32..).zip(functions) {
                            it.table.insert(place, function?);
                        }
                    }
                }
                Payload::CodeSectionEntry(body) => it.bodies.push(body),
                _ => {}
            }
        }
        it.table.retain(|_, function| it.by_name.values().any(|stencil| stencil == function));
        Ok(it)
    }

    pub fn named(&self, name: &str) -> Result<Stencil> {
        self.by_name.get(name).copied().map(Stencil).with_context(|| format!("no stencil is named {name}"))
    }

    /// By the guest's pointer to it.
    pub fn at(&self, pointer: u32) -> Result<Stencil> {
        self.table.get(&pointer).copied().map(Stencil).context("a step names no stencil")
    }

    pub fn parameters(&self, stencil: Stencil) -> usize {
        self.type_of(stencil).params().len()
    }

    pub fn has_hole(&self, stencil: Stencil, hole: Hole) -> Result<bool> {
        Ok(self
            .body(stencil)
            .get_operators_reader()?
            .into_iter()
            .flatten()
            .any(|it| self.hole_in(&it) == Some(hole)))
    }

    fn hole_in(&self, operator: &Operator<'_>) -> Option<Hole> {
        let Operator::Call { function_index } = operator else { return None };
        *self.holes.get(*function_index as usize)?
    }

    fn type_of(&self, stencil: Stencil) -> &FuncType {
        &self.types[self.functions[stencil.0 as usize] as usize]
    }

    fn body(&self, stencil: Stencil) -> &FunctionBody<'static> {
        &self.bodies[stencil.0 as usize - self.holes.len()]
    }
}

/// A module that shares the engine's memory, table and stack pointer, and puts its functions into that table.
pub struct Assembly<'a> {
    pub stencils: &'a Stencils,
    /// The engine's functions that it imports.
    imports: Vec<u32>,
    kinds: FunctionSection,
    bodies: CodeSection,
}

impl<'a> Assembly<'a> {
    pub fn new(stencils: &'a Stencils) -> Self {
        Self { stencils, imports: Vec::new(), kinds: FunctionSection::new(), bodies: CodeSection::new() }
    }

    /// Starts a function of the same type as that stencil.
    pub fn begin(&mut self, model: &str) -> Result<Body<'_, 'a>> {
        let model = self.stencils.named(model)?;
        let (kind, parameters) =
            (self.stencils.functions[model.0 as usize], self.stencils.parameters(model) as u32);
        let (bytes, locals, temporaries, labels) = Default::default();
        Ok(Body { assembly: self, kind, parameters, bytes, locals, temporaries, labels })
    }

    pub fn finish(self, first_place: u32) -> Vec<u8> {
        let mut imports = ImportSection::new();
        let memory =
            MemoryType { minimum: 0, maximum: None, memory64: false, shared: false, page_size_log2: None };
        let table = TableType {
            element_type: RefType::FUNCREF,
            table64: false,
            minimum: 0,
            maximum: None,
            shared: false,
        };
        imports.import("", "memory", memory).import("", abi::TABLE, table);
        imports.import(
            "",
            abi::STACK_POINTER,
            GlobalType { val_type: ValType::I32, mutable: true, shared: false },
        );
        for &function in &self.imports {
            imports.import(
                "",
                &function.to_string(),
                EntityType::Function(self.stencils.functions[function as usize]),
            );
        }
        let own = Vec::from_iter((self.imports.len() as u32..).take(self.kinds.len() as usize));
        let mut elements = ElementSection::new();
        elements.active(None, &ConstExpr::i32_const(first_place as i32), Elements::Functions(own.into()));
        let mut module = wasm_encoder::Module::new();
        module.section(&RawSection {
            id: wasm_encoder::SectionId::Type as u8,
            data: self.stencils.type_section,
        });
        module.section(&imports).section(&self.kinds).section(&elements).section(&self.bodies);
        module.finish()
    }
}

/// What a branch can lead to.
#[derive(Clone, Copy, PartialEq)]
pub enum Label {
    None,
    /// The end of a block, and the start of a loop.
    Before(usize),
    Again(usize),
    Failed,
    Returned,
    Left,
}

/// What takes the place of a hole.
pub enum Filling {
    Local(u32),
    Assign(u32),
    /// A local, and what to add to it.
    Offset(u32, u32),
    I32(u32),
    I64(u64),
    Branch(Label),
    /// Gives a local a number, and goes round the outermost loop.
    Dispatch(u32, u32),
}

pub struct Body<'m, 'a> {
    assembly: &'m mut Assembly<'a>,
    kind: u32,
    parameters: u32,
    bytes: Vec<u8>,
    locals: Vec<ValType>,
    /// The locals that serve every stencil in turn.
    temporaries: Vec<(ValType, u32)>,
    labels: Vec<Label>,
}

impl<'a> Body<'_, 'a> {
    pub fn stencils(&self) -> &'a Stencils {
        self.assembly.stencils
    }

    pub fn code(&mut self) -> InstructionSink<'_> {
        InstructionSink::new(&mut self.bytes)
    }

    pub fn new_local(&mut self, kind: ValType) -> u32 {
        self.locals.push(kind);
        self.parameters + self.locals.len() as u32 - 1
    }

    /// The caller writes the `block`, `loop` or `if`.
    pub fn open(&mut self, label: Label) -> InstructionSink<'_> {
        self.labels.push(label);
        self.code()
    }

    pub fn close(&mut self) -> InstructionSink<'_> {
        self.labels.pop();
        self.code().end();
        self.code()
    }

    pub fn depth_of(&self, label: Label) -> Result<u32> {
        Ok(self.labels.iter().rev().position(|it| *it == label).context("a jump leads into a loop")? as u32)
    }

    pub fn branch(&mut self, label: Label) -> Result<()> {
        let depth = self.depth_of(label)?;
        self.code().br(depth);
        Ok(())
    }

    /// Its parameters are on the stack, and afterwards its result.
    pub fn paste(&mut self, stencil: Stencil, fill: impl Fn(Hole) -> Option<Filling>) -> Result<()> {
        let stencils = self.stencils();
        let (kind, body) = (stencils.type_of(stencil), stencils.body(stencil));
        let mut kinds = kind.params().to_vec();
        for local in body.get_locals_reader()? {
            let (count, kind) = local?;
            kinds.extend(std::iter::repeat_n(kind, count as usize));
        }
        let mut locals = Vec::new();
        for kind in kinds {
            let kind = RoundtripReencoder.val_type(kind)?;
            let free = self.temporaries.iter().find(|it| it.0 == kind && !locals.contains(&it.1)).copied();
            let (_, local) = free.unwrap_or_else(|| {
                let local = (kind, self.new_local(kind));
                self.temporaries.push(local);
                local
            });
            locals.push(local);
        }
        locals[..kind.params().len()].iter().rev().for_each(|&local| _ = self.code().local_set(local));
        let result = kind.results().first().map(|&it| RoundtripReencoder.val_type(it)).transpose()?;
        self.open(Label::None).block(result.map_or(BlockType::Empty, BlockType::Result));
        let outside = self.labels.len();
        for operator in body.get_operators_reader()? {
            let mut operator = operator?;
            if let Some(hole) = stencils.hole_in(&operator) {
                self.fill(fill(hole).context("a stencil has a hole of another kind")?)?;
                continue;
            }
            match &mut operator {
                Operator::LocalGet { local_index }
                | Operator::LocalSet { local_index }
                | Operator::LocalTee { local_index } => *local_index = locals[*local_index as usize],
                Operator::Call { function_index } => *function_index = self.import(*function_index),
                Operator::Return => {
                    operator = Operator::Br { relative_depth: (self.labels.len() - outside) as u32 }
                }
                Operator::Block { .. } | Operator::Loop { .. } | Operator::If { .. } => {
                    self.labels.push(Label::None)
                }
                Operator::End => _ = self.labels.pop(),
                Operator::GlobalSet { .. } => bail!("a stencil has a stack of its own"),
                _ => {}
            }
            RoundtripReencoder.instruction(operator)?.encode(&mut self.bytes);
        }
        Ok(())
    }

    fn fill(&mut self, filling: Filling) -> Result<()> {
        match filling {
            Filling::Local(local) => _ = self.code().local_get(local),
            Filling::Assign(local) => _ = self.code().local_set(local),
            Filling::Offset(local, offset) => {
                _ = self.code().local_get(local).i32_const(offset as i32).i32_add()
            }
            Filling::I32(value) => _ = self.code().i32_const(value as i32),
            Filling::I64(value) => _ = self.code().i64_const(value as i64),
            Filling::Branch(label) => self.branch(label)?,
            Filling::Dispatch(local, number) => {
                self.code().i32_const(number as i32).local_set(local);
                self.branch(Label::Again(0))?;
            }
        }
        Ok(())
    }

    fn import(&mut self, function: u32) -> u32 {
        let imports = &mut self.assembly.imports;
        imports.iter().position(|it| *it == function).unwrap_or_else(|| {
            imports.push(function);
            imports.len() - 1
        }) as u32
    }

    pub fn finish(self) {
        let mut function = Function::new_with_locals_types(self.locals);
        function.raw(self.bytes).instructions().end();
        self.assembly.kinds.function(self.kind);
        self.assembly.bodies.function(&function);
    }
}
