//! Telling a space's own settings from its project's.

use serde_json::{Value, json};

use crate::shell::Shell;
use crate::support::source;

/// Deploys a project whose program `p` has these fields, and gives that program.
fn release(shell: &Shell, number: u32, mut fields: Value) -> Value {
    shell.write("p.ts", source(&format!("on: {{ go: () => {number} }}")));
    fields["source"] = json!("p.ts");
    shell.write("tidewell.json", json!({ "space": "unused", "programs": { "p": fields } }).to_string());
    shell.prints("deploy");
    shell.space.get("programs/p").is(200)
}

#[test]
fn a_deploy_after_a_rollback_takes_the_bad_releases_rights_away() {
    let shell = Shell::new();
    let good = json!({ "config": 1, "acceptFrom": [], "can": ["read:a/"], "limits": { "cpuMs": 50 } });
    release(&shell, 1, good.clone());
    release(
        &shell,
        2,
        json!({ "config": 2, "acceptFrom": ["*"], "can": ["read"], "limits": { "cpuMs": 900 } }),
    );
    shell.prints("rollback p");
    let mut mended = good;
    mended["config"] = json!(3);
    let program = release(&shell, 3, mended.clone());
    mended.as_object().unwrap().iter().for_each(|(field, value)| assert_eq!(&program[field], value));
}

#[test]
fn a_spaces_own_value_stays_although_the_project_has_had_the_same() {
    for own in [500, 1_000] {
        let shell = Shell::new();
        release(&shell, 1, json!({ "config": 500 }));
        shell.space.send("PUT programs/p", json!({ "config": own })).is(200);
        for default in [1_000, 700] {
            assert_eq!(release(&shell, 1, json!({ "config": default }))["config"], own);
        }
    }
}

#[test]
fn a_projects_file_has_one_code_however_it_is_deployed() {
    let shell = Shell::new();
    let code = release(&shell, 1, json!({}))["code"].take();
    for line in ["deploy p.ts --config 1", "deploy ./p.ts", "upgrade p.ts --from p"] {
        shell.prints(line);
        assert_eq!(shell.space.get("programs/p").is(200)["code"], code, "{line}");
    }
}

#[test]
fn an_annotation_makes_no_setting_the_spaces_own() {
    let shell = Shell::new();
    release(&shell, 1, json!({ "can": ["read"], "acceptFrom": ["*"] }));
    shell.space.send("PUT programs/p", json!({ "annotation": "reviewed", "config": 1 })).is(200);
    let program = release(&shell, 2, json!({ "can": [], "config": 2 }));
    assert_eq!(
        ["can", "acceptFrom", "config", "own"].map(|it| &program[it]),
        [&json!([]), &json!([]), &json!(1), &json!(["config"])]
    );
}
