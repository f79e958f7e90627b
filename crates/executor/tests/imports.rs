//! Keeps the crate in layers, so that a change to one part cannot reach all the others.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

const MOST_IN_A_CIRCLE: usize = 10;

type Module = Vec<String>;

/// Each module's code, without comments and tests.
fn sources(folder: &Path, module: Module, all: &mut BTreeMap<Module, String>) {
    for path in fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
        let name = path.file_stem().unwrap().to_str().unwrap();
        let inner = [&module[..], &[name.to_owned()]].concat();
        if path.is_dir() {
            sources(&path, inner, all);
        } else if name != "lib" {
            let text = fs::read_to_string(&path).unwrap();
            let code = text.lines().take_while(|line| *line != "#[cfg(test)]");
            let code = Vec::from_iter(code.filter(|line| !line.trim_start().starts_with("//")));
            all.insert(if name == "mod" { module.clone() } else { inner }, code.join("\n"));
        }
    }
}

fn word(text: &str) -> &str {
    text.split(|c: char| !c.is_alphanumeric() && c != '_').next().unwrap()
}

/// The files that each one names in a path. A call such as `self.wake(…)` needs no import, so it counts too.
fn uses() -> BTreeMap<Module, BTreeSet<Module>> {
    let mut all = BTreeMap::new();
    sources(&Path::new(env!("CARGO_MANIFEST_DIR")).join("src"), Vec::new(), &mut all);
    let blocks = |code: &'_ str| {
        let blocks = code.split("\nimpl ").skip(1).map(|block| block.split("\n}").next().unwrap());
        let owner =
            |block: &str| word(block.lines().next().unwrap().rsplit(" for ").next().unwrap()).to_owned();
        Vec::from_iter(blocks.map(|block| (owner(block), block.replace("\n", "").replace("  ", ""))))
    };
    let mut methods = BTreeMap::new();
    for (module, code) in &all {
        for (owner, block) in blocks(code) {
            methods.extend(block.split("fn ").map(|rest| ((owner.clone(), word(rest).to_owned()), module)));
        }
    }
    let used_by = |(module, code): (&Module, &String)| {
        let paths = code.split(|c: char| !c.is_alphanumeric() && !"_:".contains(c));
        let named = paths.filter(|path| path.contains("::")).filter_map(|path| {
            let mut parts = Vec::from_iter(path.split("::").map(str::to_owned));
            let (base, shortest) = match parts[0].as_str() {
                "crate" => (&[][..], 1),
                "super" => (&module[..module.len() - 1], module.len() - 1),
                _ => (&module[..], module.len() + 1),
            };
            parts.retain(|part| part != "crate" && part != "super");
            let full = [base, &parts].concat();
            (shortest..=full.len())
                .rev()
                .map(|length| full[..length].to_vec())
                .find(|it| all.contains_key(it))
        });
        let called = blocks(code).into_iter().flat_map(|(owner, block)| {
            let calls = block.split("self.").filter(|rest| rest[word(rest).len()..].starts_with('('));
            Vec::from_iter(calls.filter_map(|rest| methods.get(&(owner.clone(), word(rest).to_owned()))))
        });
        (module.clone(), named.chain(called.map(|it| (*it).clone())).collect())
    };
    all.iter().map(used_by).collect()
}

fn circles(uses: &BTreeMap<Module, BTreeSet<Module>>) -> BTreeSet<Vec<String>> {
    let reach = |from: &Module| {
        let (mut seen, mut next) = (BTreeSet::new(), vec![from.clone()]);
        while let Some(module) = next.pop() {
            next.extend(uses[&module].iter().filter(|it| seen.insert((*it).clone())).cloned());
        }
        (from.clone(), seen)
    };
    let reached = BTreeMap::from_iter(uses.keys().map(reach));
    let circle = |(from, seen): (&Module, &BTreeSet<Module>)| {
        seen.iter().filter(|it| reached[*it].contains(from)).map(|it| it.join("/")).collect()
    };
    reached.iter().map(circle).filter(|circle: &Vec<_>| circle.len() > 1).collect()
}

#[test]
fn no_circle_of_imports_and_calls_has_over_ten_files() {
    let circles = circles(&uses());
    assert!(circles.iter().flatten().any(|file| file == "space/feed"), "the known circles are found");
    assert!(circles.iter().all(|circle| circle.len() <= MOST_IN_A_CIRCLE), "{circles:#?}");
}

#[test]
fn a_module_uses_only_those_of_its_own_group_and_of_earlier_ones_and_none_that_uses_it() {
    let groups = include_str!("../src/lib.rs").split("\n\n");
    let group_of = |name: &str| groups.clone().position(|group| group.contains(&format!("mod {name};")));
    let mut between_folders = BTreeMap::<Module, BTreeSet<Module>>::new();
    for (user, used) in uses() {
        for used in &used {
            let is_allowed = group_of(&used[0]) <= group_of(&user[0]) || used[0] == "testing";
            assert!(is_allowed, "{user:?} uses {used:?}");
        }
        between_folders.entry(user[..1].to_vec()).or_default().extend(used.iter().map(|it| it[..1].to_vec()));
    }
    assert_eq!(circles(&between_folders), BTreeSet::new());
}
