use tidewell_model::index::IndexQuery;
use tidewell_model::program::Code;
use tidewell_model::request::QueryCall;
use tidewell_model::run::{Blocked, Entry, Host, ListQuery, RunSpec, Runner, Step};
use tidewell_model::wave::DerivedValue;
use tidewell_model::{DocId, Json, bounds::Bounds};

use super::*;
use crate::course::Prepared;
use crate::machine::Image;
use crate::{Compiling, Config, Sandbox, SandboxRunner};

const SOURCE: &str = "export default { query: { it(_, texts) {
    const attempt = (text) => { try { return String((0, eval)(text)) } catch (error) { return error.stack + error } };
    const below = (levels, text) => levels ? [below(levels - 1, text)][0] : attempt(text);
    return texts.map(([text, levels]) => below(levels, text));
} } }";

struct Leased(Epoch);

impl Host for Leased {
    fn get(&mut self, _: &DocId) -> Result<Option<DerivedValue>, Blocked> {
        unreachable!()
    }

    fn get_many(&mut self, _: &[DocId]) -> Result<Vec<Option<DerivedValue>>, Blocked> {
        unreachable!()
    }

    fn list(&mut self, _: &ListQuery) -> Result<Vec<(DocId, DerivedValue)>, Blocked> {
        unreachable!()
    }

    fn index(&mut self, _: &IndexQuery) -> Result<DerivedValue, Blocked> {
        unreachable!()
    }

    fn write(&mut self, _: DocId, _: Option<Json>) {}

    fn note_user_read(&mut self) {}

    fn lease(&self) -> Option<Epoch> {
        Some(self.0)
    }
}

struct Setting {
    sandbox: Sandbox,
    runner: SandboxRunner,
    code: Arc<Code>,
}

impl Setting {
    fn new() -> Self {
        let sandbox =
            Sandbox::new(Config { compiling: Compiling::AtOnce, ..Config::new([3; 32], 1) }).unwrap();
        let code = Arc::new(sandbox.compile(SOURCE).unwrap());
        Self { runner: sandbox.runner().without_cpu_limit(), sandbox, code }
    }

    fn owner(&self, space: &str, number: u64, program: &str) -> Owner {
        let (space, program) = (Name::new(space).unwrap(), Name::new(program).unwrap());
        Owner { space, lease: Epoch { number, ..Epoch::default() }, program, code: self.code.hash }
    }

    /// Evaluates each text below so many calls.
    fn evaluate(&mut self, owner: &Owner, texts: &[(&str, u32)]) -> String {
        let Owner { space, program, .. } = owner;
        let (name, args) = (Name::new("it").unwrap(), Json::of(&texts));
        let entry = Entry::Query(&QueryCall { program: program.clone(), name, args, user: "ann".into() });
        let spec =
            RunSpec { space, program, config: &Json::NULL, bounds: Bounds::NONE, code: &self.code, entry };
        let mut host = Leased(owner.lease);
        let mut step = self.runner.start(spec, &mut host);
        loop {
            match step {
                Step::Finished(output) => return output.outcome.unwrap().to_string(),
                Step::Preempted(run) | Step::Blocked(run) => step = self.runner.resume(run, &mut host),
            }
        }
    }

    fn kept(&self) -> &Cache<Owner, Arc<Texts>, ByBytes> {
        &self.sandbox.0.blueprint.kept.texts
    }

    /// Of the module that the owner's runs use.
    fn image(&self, owner: &Owner) -> Arc<Image> {
        let Owner { space, program, .. } = owner.clone();
        let (code, bounds) = (self.code.clone(), Bounds::default());
        let (job, mailbox) = (
            Job { code, space, program, config: Json::NULL, bounds, task: Task::Prepare },
            Mailbox::default(),
        );
        let find = || self.sandbox.0.blueprint.kept.own_images.find(&job, &mailbox);
        let hash = mailbox::lend_host(&mailbox, &mut Leased(owner.lease), find).unwrap_or(owner.code);
        let Some(Prepared::Resident(image)) = self.sandbox.0.modules.prepared(&hash) else {
            panic!("it has no image")
        };
        image
    }

    fn image_holds(&self, owner: &Owner, word: &str) -> bool {
        let image = self.image(owner);
        let mut memory = vec![0; image.memory_bytes];
        image.write(&mut memory);
        memory[crate::abi::CARD_TABLE_BYTES + crate::abi::STACK_BYTES..]
            .windows(word.len())
            .any(|it| it == word.as_bytes())
    }

    fn compiled(&self, owner: &Owner) -> Vec<Bytes> {
        self.kept().get(owner).unwrap().compiled().into_iter().map(|it| it.1).collect()
    }
}

#[test]
fn bytecode_reaches_only_the_program_and_the_lease_that_made_it() {
    let mut setting = Setting::new();
    let (own, another) = (setting.owner("acme", 1, "main"), setting.owner("acme", 1, "donor"));
    for (owner, text) in [(&own, "'guess'"), (&another, "'planted'")] {
        setting.evaluate(owner, &[(text, 0)]);
        assert!(setting.compiled(owner).is_empty());
        setting.evaluate(owner, &[(text, 0)]);
    }
    // With other bytecode in its place, each answer shows whether the kept one was used.
    let mut texts = Arc::unwrap_or_clone(setting.kept().get(&own).unwrap());
    *texts.by_key.values_mut().next().unwrap() = Known::Bytecode(setting.compiled(&another).remove(0));
    setting.kept().insert(own.clone(), Arc::new(texts));
    assert_eq!(setting.evaluate(&own, &[("'guess'", 0), ("'guess' ", 0)]), r#"["planted","guess"]"#);
    for (space, lease, program) in [("zeta", 1, "main"), ("acme", 2, "main"), ("acme", 1, "other")] {
        let stranger = setting.owner(space, lease, program);
        for _ in 0..3 {
            assert_eq!(setting.evaluate(&stranger, &[("'guess'", 0)]), r#"["guess"]"#);
        }
    }
}

#[test]
fn kept_code_behaves_as_parsed_code_at_any_depth() {
    let nested = Vec::from_iter(
        [500, 1100, 1200, 1300, 1400, 2500, 3800, 4500].map(|n| "(".repeat(n) + "1" + &")".repeat(n)),
    );
    let mut texts = vec![
        "var a = 1; function f() { return a } let b = 2; f() + b + typeof globalThis.f + typeof globalThis.b",
        "new Function('x', 'return x + \"é€\" // note')",
        "new Function('x', '\\n\\n  x.y.z')()",
        "((strings) => Object.isFrozen(strings) + strings.raw)`a\\n${1}b`",
        "[new RegExp('(?<w>\\\\p{Lu})€', 'ug').exec('xÄ€').groups.w, new RegExp('A', 'i').test('a'), new RegExp('A').test('a')]",
        "new RegExp('(')",
        "new RegExp('a', 'gg')",
        "10n ** 30n + '' + class { static #x = 1.5; static y = this.#x }.y",
        "with ({ a: 5 }) { { function g() { return a } } } g()",
        "1 +",
    ];
    texts.extend(nested.iter().map(String::as_str));
    for levels in [0, 1_500, 3_000] {
        let mut setting = Setting::new();
        let (owner, texts) =
            (setting.owner("acme", 1, "main"), Vec::from_iter(texts.iter().map(|&it| (it, levels))));
        let parsed = setting.evaluate(&owner, &texts);
        for _ in 0..3 {
            assert_eq!(setting.evaluate(&owner, &texts), parsed);
        }
        assert!(setting.compiled(&owner).len() >= 12, "{parsed}");
    }
}

#[test]
fn hot_code_from_text_is_compiled_in_a_module_that_only_its_owner_uses() {
    let mut setting = Setting::new();
    let texts = [
        ("((sum) => { for (let n = 0; n < 30000; n++) sum += n % 7; return 'aTenantsSecret' + sum })(0)", 0),
        (
            "var count = (globalThis.count ?? 0) + 1; (() => new Error('at').stack + count + /a(b)/.exec('ab')[1])()",
            2,
        ),
        (
            "var count = (globalThis.count ?? 0) + 1; (() => new Error('at').stack + count + /a(b)/.exec('ab')[1])()",
            0,
        ),
        ("globalThis.site === (globalThis.site = (() => ((it) => it)`a`)())", 0),
        ("globalThis.site === (globalThis.site = (() => ((it) => it)`a`)())", 0),
        ("new RegExp('a+').test('caat')", 0),
    ];
    let own = setting.owner("acme", 1, "main");
    let parsed = setting.evaluate(&own, &texts);
    for _ in 0..7 {
        assert_eq!(setting.evaluate(&own, &texts), parsed);
    }
    assert!(setting.image_holds(&own, "aTenantsSecret"));
    for (space, lease, program) in [("zeta", 1, "main"), ("acme", 2, "main"), ("acme", 1, "other")] {
        let stranger = setting.owner(space, lease, program);
        assert!(!setting.image_holds(&stranger, "aTenantsSecret"));
        assert!(setting.image(&stranger).compiled.len() < setting.image(&own).compiled.len());
    }
    // Its runs go on if the module leaves the cache, and earn it again.
    setting.sandbox.0.modules.forget(&CodeHash(blake3::derive_key(own_images::HASH_CONTEXT, &[0; 8])));
    assert_eq!(setting.evaluate(&own, &texts), parsed);
    assert!(!setting.image_holds(&own, "aTenantsSecret"));
    (0..4).for_each(|_| assert_eq!(setting.evaluate(&own, &texts), parsed));
    assert!(setting.image_holds(&own, "aTenantsSecret"));
}

#[test]
fn texts_that_keep_changing_stay_within_their_owners_room() {
    let mut setting = Setting::new();
    for (program, padding) in [("short", 0), ("long", 15_000)] {
        let owner = setting.owner("acme", 1, program);
        for run in 0..2 * MOST_TEXTS + 10 {
            let text = format!("(() => {{ {} return {} }})()", " ".repeat(padding), run / 2);
            assert_eq!(setting.evaluate(&owner, &[(&text, 0)]), format!(r#"["{}"]"#, run / 2));
            let texts = setting.kept().get(&owner).unwrap();
            let held = texts.by_key.keys().chain(&setting.compiled(&owner)).map(Bytes::len).sum::<usize>();
            assert!(texts.by_key.len() <= MOST_TEXTS && held <= texts.bytes && texts.bytes <= MOST_BYTES);
        }
    }
}
