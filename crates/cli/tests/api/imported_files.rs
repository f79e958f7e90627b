//! `tidewell import` of plain records and CSV, as other tools write them.

use std::net::TcpListener;
use std::process::{Command, Stdio};

use crate::command_links::command_at;
use crate::shell::Shell;
use crate::support::{assert_contains, stderr};

/// The documents that a file becomes, as `ID=VALUE`.
#[track_caller]
fn imported(content: &str, options: &str) -> Vec<String> {
    let shell = Shell::new();
    shell.write("file", content);
    shell.prints(format!("import file {options}").trim());
    let shown = |line: &str| line[7..line.len() - 1].replacen(r#"","value":"#, "=", 1);
    shell.prints("export").lines().map(shown).collect()
}

#[test]
fn a_plain_record_is_a_whole_document_under_the_id_in_one_of_its_fields() {
    let _keeps_the_cluster = Shell::new();
    let [a, b] = [r#"{"z":1.50,"id":"007"}"#, r#"{"id":18446744073709551617}"#];
    for file in [format!("{a}\n{b}\n"), format!("[\n  {a},\n  {b}\n]")] {
        assert_eq!(
            imported(&file, "--prefix u/"),
            [format!("u/007={a}"), format!("u/18446744073709551617={b}")]
        );
    }
    let mongo = r#"{"_id":{"$oid":"65a1"},"sku":"x"}"#;
    assert_eq!(imported(mongo, ""), [format!("65a1={mongo}")]);
    assert_eq!(imported(mongo, "--id sku"), [format!("x={mongo}")]);
    let wrapped = r#"{"id":"a","value":1}"#;
    assert_eq!(imported(wrapped, "--prefix u/"), ["u/a=1"]);
    assert_eq!(imported(wrapped, "--id id"), [format!("a={wrapped}")]);
}

#[test]
fn a_column_has_one_type_and_no_digit_is_lost() {
    let _keeps_the_cluster = Shell::new();
    let file = "id,zip,big,code,ok,land\n007,01234,18446744073709551617,12E3,TRUE,NA\n8,98765,NULL,1,,\n";
    let expected = [
        r#"007={"id":"007","zip":"01234","big":18446744073709551617,"code":"12E3","ok":true,"land":"NA"}"#,
        r#"8={"id":"8","zip":"98765","big":null,"code":"1","ok":null,"land":""}"#,
    ];
    assert_eq!(imported(file, ""), expected);
    assert_eq!(imported(",No,zip\n0,1,98765", "--id no --text zip"), [r#"1={"":0,"No":1,"zip":"98765"}"#]);
    assert_eq!(imported("id,ok\n1,true", "--text *"), [r#"1={"id":"1","ok":"true"}"#]);
    assert_eq!(imported("id;n\na;1.234", "--decimal comma"), [r#"a={"id":"a","n":1234}"#]);
    assert_eq!(
        imported("id,n,m\na,\"1,234\",1e-05", "--decimal point"),
        [r#"a={"id":"a","n":1234,"m":1e-05}"#]
    );
}

#[test]
fn a_table_gives_the_same_however_it_was_saved() {
    let _keeps_the_cluster = Shell::new();
    for file in [
        "id,name,price\n1,é 5\" nail,1234.50\n",
        "\u{feff}\"id\",\"name\",\"price\"\r\n\r\n\"1\",\"é 5\"\" nail\",\"1234.50\"",
        "sep=;\r\nid;name;price\r\n1;é 5\" nail;1.234,50\r\n;;\r\n",
        "Prices,,,\n,,,\nid,name,price,\n1,é 5\" nail,1234.50,\n",
        "id\tname\tprice\r1\té 5\" nail\t1234.50\r",
        "id,name,price\n1,é 5\" nail,\"1,234.50\"",
        "id;name;price\n1;é 5\" nail;1\u{a0}234,50",
        "id, name, price\n1, é 5\" nail, 1234.50\n",
        "\"id\", \"name\", \"price\"\n1, \"é 5\"\" nail\", \"1,234.50\"\n",
    ] {
        assert_eq!(imported(file, ""), [r#"1={"id":1,"name":"é 5\" nail","price":1234.50}"#], "{file}");
    }
    assert_eq!(imported("id,a\nx,\" b,\nc\"", ""), [r#"x={"id":"x","a":" b,\nc"}"#]);
}

#[test]
fn a_file_that_is_wrong_or_ambiguous_names_the_line_and_writes_nothing() {
    let shell = Shell::new();
    for (file, options, words) in [
        ("sku;n\n1;2", "", r#"line 1: there is no field "id" among ["sku", "n"]"#),
        (",name,state\n0,Ann,ID\n1,Bob,TX", "", "there is no field \"id\""),
        ("id,a\n1,2\n\u{feff}id,a\n3,4", "", "line 3: the header comes again"),
        ("id,n\n1,2\n2,3\nTotal,5", "", "line 4: \"Total\" may be a sum"),
        ("id,n\nbolt,2\nnut,3\nGrand total:,5\n", "", "line 4: \"Grand total:\" may be a sum"),
        ("id\ta\n1\t\"\n2\tx\n3\t\"", "", "line 2: this may be a database's dump"),
        ("id\ta\n1\t\\N\n2\t\"Heroes\"", "", "line 3: this may be a database's dump"),
        ("id\ta\n1\tx\\ny\n2\t\\N", "", "line 2: this may be a database's dump"),
        ("id\ta\n1\tx\n2\tx\\ny", "", "line 3: this may be a database's dump"),
        ("id\ta\r1\tC:\\\\Users", "", "line 2: this may be a database's dump"),
        ("id\ta\n1\t\"Heroes\"", "", "line 2: this may be a database's dump"),
        ("id\ta\n1\t\\N\n2\tx\\by", "", "line 3: this may be a database's dump"),
        ("id\ta\n1\tx\\\n2\ty", " --dialect dump", "line 2: a cell ends with a lone backslash"),
        ("id\ta\n1\tC:\\Users", " --dialect dump", "line 2: \\U is no escape"),
        ("id\ta\n1\tx\\012y", " --dialect dump", "line 2: \\012 is one character to PostgreSQL"),
        ("id\ta\n1\tx\\012y", "", "line 2: this may be a database's dump"),
        ("id\ta\n\\N\tx", "", "line 2: the id is empty"),
        ("id,a,a\n1,2,3", "", "line 1: two columns"),
        ("id,a\n1,2", " --text b", "line 1: --text names"),
        ("id,a\r\n1,\"x\r\ny\"\r\n\r\n2", "", "line 5: the row has 1 cells"),
        ("id,a\n1,x,y", "", "line 2: cell 3 has no name"),
        ("id,a\n1,x\n,y", " --prefix p/", "line 3: the id is empty"),
        ("id,a\n1,x\n1,y", "", "line 3: the id \"1\" is also on line 2"),
        ("id,a\n1,\"x\n2,y\n", "", "line 2: a cell that starts with a quote"),
        ("id,a\n1,\"x\n2,\"y\"\n", "", "line 2: a cell that starts with a quote"),
        ("id,a\n1,5\n2,\"1,234\"", "", "line 3: \"1,234\" in the column \"a\""),
        ("id;a\n1;1.234", "", "--decimal comma"),
        ("id,stock\nbolt,1.250", "", "\"1.250\" in the column \"stock\""),
        ("id\tstock\tprice\nbolt\t1.250\t1.234,50", "", "\"1.250\" in the column \"stock\""),
        ("id;stock;release\nbolt;1.250;2.5", "", "\"1.250\" in the column \"stock\""),
        ("id;a;b\nx;1,5;2.5", "", "\"1,5\" in the column \"a\"\nline 2: \"2.5\" in the column \"b\""),
        ("id;a;b\nx;1,250;101,102,103", "", "column \"a\"\nline 2: \"101,102,103\" in the column \"b\""),
        ("id;a\nx;1.250\ny;2.5", " --decimal comma", "do not fit that decimal mark"),
        ("id\na\nb\nx|id\nc|d", "", "line 1 or line 4 may be the header"),
        (",name\nID,Idaho\nMT,Montana", "", "line 1: there is no field \"id\""),
        ("{\"id\":1}\n{\"_id\":2}", "", "line 2: the record has no field \"id\""),
        ("{\"id\":null}", "", "line 1: the id in \"id\" must be"),
        ("{\"id\":\"a\",\"valeu\":1}\n{\"id\":\"b\",\"value\":1}", "", "line 1: unknown field `valeu`"),
        ("{\"id\":\"a\",\"value\":1,\"unit\":\"m\"}", "", "add `--id FIELD`"),
        ("{\"id\":1}", " --text id", "are for CSV"),
    ] {
        shell.write("file", file);
        assert_contains(stderr(&shell.run(&format!("import file{options}"))), words);
    }
    assert_eq!(shell.prints("list"), "");
}

#[test]
fn a_file_with_tabs_is_read_in_the_dialect_that_it_shows_or_is_given() {
    let _keeps_the_cluster = Shell::new();
    for (cells, options, expected) in [
        ("\"Heroes\"\tx\\ny\\t\\\\n", "--dialect dump", r#""a":"\"Heroes\"","b":"x\ny\t\\n""#),
        ("\"Heroes\"\tC:\\new", "--dialect csv", r#""a":"Heroes","b":"C:\\new""#),
        ("\"\t\\N", "--dialect dump --text b", r#""a":"\"","b":null"#),
        ("\\\\N\t", "--dialect dump", r#""a":"\\N","b":"""#),
        ("x\t\\N", "--text b", r#""a":"x","b":null"#),
        ("\"C:\\new, old\"\tC:\\Users\\", "", r#""a":"C:\\new, old","b":"C:\\Users\\""#),
        ("\"5\"\" nail\"\t\"x, y\"", "", r#""a":"5\" nail","b":"x, y""#),
        ("\"x\ny\"\tz", "", r#""a":"x\ny","b":"z""#),
    ] {
        let file = format!("id\ta\tb\n1\t{cells}");
        assert_eq!(imported(&file, options), [format!(r#"1={{"id":1,{expected}}}"#)], "{file}");
    }
    assert_eq!(imported("id\ta\\\\b\n1\tx", "--dialect dump"), [r#"1={"id":1,"a\\b":"x"}"#]);
    assert_eq!(imported("\"id\"\t\"a\"\n1\t\"x\"", ""), [r#"1={"id":1,"a":"x"}"#]);
}

#[test]
fn a_cell_that_makes_text_of_a_column_of_numbers_is_named() {
    let shell = Shell::new();
    shell.write("a.csv", "id,n\na,1\nb,\u{2212}2\nc,#DIV/0!");
    assert_contains(String::from_utf8_lossy(&shell.run("import a.csv").stderr), "\"#DIV/0!\" on line 4");
    assert_eq!(shell.space.doc("a")["n"], "1");
}

#[test]
fn ordinary_files_are_not_misread() {
    let _keeps_the_cluster = Shell::new();
    for (file, options, expected) in [
        ("Bill\nBill;To\n1;North", "--id Bill", r#"1={"Bill":1,"To":"North"}"#),
        ("id,n\ntotal,1", "--text id", r#"total={"id":"total","n":1}"#),
        ("id\nx", "", r#"x={"id":"x"}"#),
        ("id\ta\tb\nx\t1.250\t1.234,50", "--decimal comma", r#"x={"id":"x","a":1250,"b":1234.50}"#),
        ("id,a,b\nx,1.250,2.5", "", r#"x={"id":"x","a":1.250,"b":2.5}"#),
        (
            "id;a;b\nx;1,250;10.100.200.250",
            "--decimal comma",
            r#"x={"id":"x","a":1.250,"b":"10.100.200.250"}"#,
        ),
        ("id,a,b,c\nx,NULL,\\N,Null", "", r#"x={"id":"x","a":null,"b":null,"c":"Null"}"#),
        ("id,a,b\nx,-.5,2.5E10", "", r#"x={"id":"x","a":-0.5,"b":2.5E10}"#),
        ("id,a\nNULL,1", "", r#"NULL={"id":"NULL","a":1}"#),
    ] {
        assert_eq!(imported(file, options), [expected], "{file}");
    }
    assert_eq!(
        imported("id,a\nx,True\ny,None", ""),
        [r#"x={"id":"x","a":true}"#, r#"y={"id":"y","a":null}"#]
    );
}

#[test]
fn the_types_are_printed_with_what_makes_text_of_booleans() {
    let shell = Shell::new();
    shell.write("a.csv", "id,ok,n\na,true,1\nb,false,2\nc,maybe,3");
    let said = String::from_utf8(shell.run("import a.csv").stderr).unwrap();
    assert_contains(&said, "\"maybe\" on line 4 is neither true nor false");
    assert_contains(&said, r#""id" (text), "ok" (text), "n" (number)"#);
}

fn numbered(ids: std::ops::Range<i32>) -> String {
    format!("id\n{}", String::from_iter(ids.map(|id| format!("u/{id}\n"))))
}

/// Imports three batches, of which the second is refused. Returns the command that goes on.
fn stopped_import(shell: &Shell) -> String {
    shell.write("a.csv", numbered(0..4_001).replace("u/2001\n", "barred\n"));
    let token = shell.space.token(&["--space", &shell.space.name, "--user", "ann", "--can", "write:u/"]);
    let stopped = stderr(&shell.run(&format!("import a.csv --triggers run --token {token}")));
    assert_contains(&stopped, "after 2000 documents");
    shell.write("a.csv", numbered(0..4_001));
    advised(&stopped).remove(0)
}

/// The commands that an import's error offers.
fn advised(error: &str) -> Vec<String> {
    let options = error.split('`').filter(|it| it.starts_with("--resume "));
    options.map(|it| format!("import a.csv {it}")).collect()
}

#[test]
fn a_resumed_import_writes_nothing_twice() {
    let shell = Shell::new();
    let resume = stopped_import(&shell);
    shell.prints("put u/0 7");
    assert_contains(shell.prints(&resume), "Imported 4001");
    assert_eq!(shell.prints("export").lines().count(), 4_001);
    shell.prints("put u/2000 7");
    shell.prints("put u/4000 7");
    assert_contains(
        String::from_utf8_lossy(&shell.run(&resume).stderr),
        "2 documents from before the stop have been changed",
    );
    for id in ["u/0", "u/2000", "u/4000"] {
        assert_eq!(shell.space.doc(id), 7, "{id}");
    }
}

#[test]
fn an_import_whose_key_has_expired_offers_to_go_on_from_its_place() {
    let shell = Shell::new();
    let resume = stopped_import(&shell);
    let key = resume.split(':').nth(2).unwrap();
    shell.prints("put u/0 7");
    let refused = stderr(&shell.run(&resume.replace(key, &format!("01800000{}", &key[8..]))));
    assert_contains(&refused, "too late to tell");
    assert_contains(shell.prints(&advised(&refused)[0]), "Imported 4001");
    assert_eq!(shell.prints("export").lines().count(), 4_001);
    assert_eq!(shell.space.doc("u/0"), 7);
}

#[test]
fn an_import_is_not_resumed_past_records_that_it_has_not_written() {
    let (shell, other) = (Shell::new(), Shell::new());
    let resume = stopped_import(&shell);
    for (shell, ids, options) in [
        (&shell, -10..4_001, ""),
        (&shell, 0..9, ""),
        (&shell, 0..4_001, " --prefix p/"),
        (&other, 0..4_001, ""),
    ] {
        shell.write("a.csv", numbered(ids));
        assert_contains(stderr(&shell.run(&format!("{resume}{options}"))), "--resume is of another file");
    }
    assert_eq!(shell.prints("export").lines().count(), 2_000);
}

#[test]
fn a_resumed_import_notices_a_restore_and_writes_again_what_that_has_undone() {
    for rights in ["--can write:u/", "--can write:u/,read"] {
        let shell = Shell::alone();
        let ids = numbered(0..2_000);
        shell.write("old.csv", ids.replace('\n', ",old\n"));
        shell.prints("import old.csv");
        shell.prints("backup --to before");
        let resume = stopped_import(&shell);
        shell.prints(&format!("restore --space {} --from before", shell.space.name));
        let options = format!("--space {} --user ann {rights}", shell.space.name);
        let token = shell.space.token(&Vec::from_iter(options.split(' ')));
        let stopped = stderr(&shell.run(&format!("{resume} --triggers run --token {token}")));
        assert_contains(&stopped, "has been restored");
        assert_eq!(shell.prints("export").lines().count(), 2_000);
        shell.prints(&format!("{} --triggers run --token {token}", advised(&stopped)[0]));
        let export = shell.prints("export");
        assert!(export.lines().count() == 4_001 && !export.contains("old"));
    }
}

#[test]
fn a_resumed_import_goes_on_after_a_restore_that_has_undone_nothing() {
    for is_edited in [false, true] {
        let shell = Shell::alone();
        let mut resume = stopped_import(&shell);
        shell.prints("backup --to after");
        shell.prints(&format!("restore --space {} --from after", shell.space.name));
        if is_edited {
            shell.prints("put u/5 7");
            resume = advised(&stderr(&shell.run(&resume))).remove(1);
        }
        assert_contains(shell.prints(&resume), "Imported 4001");
        assert_eq!(shell.space.doc("u/5") == 7, is_edited);
    }
}

#[test]
fn a_resumed_import_does_not_count_documents_that_are_gone() {
    let shell = Shell::new();
    let resume = stopped_import(&shell);
    shell.prints("delete u/5");
    assert_contains(stderr(&shell.run(&resume)), "1 documents from before the stop have been deleted");
    assert_eq!(shell.prints("export").lines().count(), 4_000);
}

#[test]
fn a_compressed_file_is_refused_as_such() {
    let shell = Shell::new();
    shell.write("rows.csv.gz", b"\x1f\x8b\x08\0\0\0\0\0\0\x03\x03\0\0\0\0\0\0\0\0\0");
    assert_contains(stderr(&shell.run("import rows.csv.gz")), "compressed with gzip");
}

#[test]
fn a_resumed_import_writes_nothing_to_the_next_tenant() {
    let shell = Shell::new();
    let by_a_user = stopped_import(&shell);
    let key = by_a_user.split(':').nth(2).unwrap();
    let refused = stderr(&shell.run(&by_a_user.replace(key, &format!("01800000{}", &key[8..]))));
    let by_the_admin = advised(&refused).remove(0);
    shell.prints(&format!("spaces delete {} --yes", shell.space.name));
    shell.prints("put u/3000 7");
    for options in ["", " --tenant 1"] {
        let said = stderr(&shell.run(&format!("{by_the_admin}{options}")));
        assert!(said.contains("tenant") && advised(&said).is_empty(), "{said}");
    }
    assert_eq!(shell.prints("export").lines().count(), 1);
}

#[test]
fn an_interrupted_import_or_post_says_how_to_go_on() {
    let shell = Shell::new();
    shell.write("a.csv", numbered(0..10));
    shell.write("events", r#"{"program":"p","stream":"go"}"#);
    let interrupted = |line: &str| {
        let silent = TcpListener::bind("127.0.0.1:0").unwrap();
        let line = format!("{line} --tenant 0 --space {}", shell.space.name);
        let url = format!("http://{}", silent.local_addr().unwrap());
        let mut command = command_at(&url, &Vec::from_iter(line.split(' ')));
        let child = command.current_dir(&shell.folder).stderr(Stdio::piped()).spawn().unwrap();
        let _unanswered = silent.accept().unwrap();
        assert!(
            Command::new("sh").arg("-c").arg(format!("kill -INT {}", child.id())).status().unwrap().success()
        );
        stderr(&child.wait_with_output().unwrap())
    };
    assert_contains(interrupted("post --events events --key k"), "repeat with --key k --tenant 0");
    assert_contains(shell.prints(&advised(&interrupted("import a.csv --triggers run"))[0]), "Imported 10");
}
