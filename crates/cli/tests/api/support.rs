//! A cluster that concurrent tests share, each in spaces of its own, and a plain client for it.

use std::fmt::Display;
use std::io::Read;
use std::process::{Command, Output};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, PoisonError, Weak};
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use tidewell_lab::local::{LocalCluster, Options};
use ureq::Agent;
use ureq::http::{HeaderMap, Request};

pub const BINARY: &str = env!("CARGO_BIN_EXE_tidewell");
const PATIENCE: Duration = Duration::from_secs(90);

pub const COUNTER: &str = "on: { add(ctx, by: number) {
    ctx.set('count', (ctx.get('count') ?? 0) + by);
    return ctx.get('count');
} }";

/// A whole module from the fields of its `program`, which start on line 2.
pub fn source(fields: &str) -> String {
    format!("import {{ program }} from 'tidewell';\nexport default program({{ {fields} }});\n")
}

pub fn options(flags: &str) -> Options {
    let flags = format!("--threads 2 {flags}").split_whitespace().map(String::from).collect();
    Options { binary: Some(BINARY.into()), flags, ..Options::default() }
}

fn new_cluster() -> Arc<LocalCluster> {
    Arc::new(LocalCluster::start(options("--allow-faults")).unwrap())
}

/// It stops when its last user ends.
fn shared_cluster() -> Arc<LocalCluster> {
    static RUNNING: Mutex<Weak<LocalCluster>> = Mutex::new(Weak::new());
    let mut running = RUNNING.lock().unwrap_or_else(PoisonError::into_inner);
    running.upgrade().unwrap_or_else(|| {
        let cluster = new_cluster();
        *running = Arc::downgrade(&cluster);
        cluster
    })
}

fn unique_number() -> usize {
    static NEXT: AtomicUsize = AtomicUsize::new(0);
    NEXT.fetch_add(1, Ordering::Relaxed)
}

#[track_caller]
pub fn eventually<T>(what: &str, mut found: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + PATIENCE;
    loop {
        match found() {
            Some(value) => return value,
            None => assert!(Instant::now() < deadline, "waited in vain for {what}"),
        }
        std::thread::sleep(Duration::from_millis(20));
    }
}

#[derive(Debug)]
pub struct Reply {
    pub status: u16,
    pub text: String,
    headers: HeaderMap,
}

impl Reply {
    pub fn header(&self, name: &str) -> &str {
        self.find_header(name).unwrap()
    }

    pub fn find_header(&self, name: &str) -> Option<&str> {
        self.headers.get(name).map(|value| value.to_str().unwrap())
    }

    /// The body, if the status is this one.
    #[track_caller]
    pub fn is(&self, status: u16) -> Value {
        assert_eq!(self.status, status, "{:.2000}", self.text);
        serde_json::from_str(&self.text).unwrap()
    }

    /// The error's message, if the error is this one.
    #[track_caller]
    pub fn fails(&self, status: u16, code: &str) -> String {
        let error = &self.is(status)["error"];
        assert_eq!((&error["code"], &error["retryable"]), (&json!(code), &json!(false)), "{error}");
        error["message"].as_str().unwrap().into()
    }
}

/// One space, as one token sees it.
#[derive(Clone)]
pub struct Space {
    pub cluster: Arc<LocalCluster>,
    pub name: String,
    token: String,
    tenant: Option<String>,
    agent: Agent,
}

impl Space {
    pub fn new() -> Self {
        Self::on(shared_cluster(), &format!("space-{}", unique_number()))
    }

    /// On a cluster of its own, for a test whose load could make lanes refuse other tests.
    pub fn alone() -> Self {
        Self::on(new_cluster(), "alone")
    }

    /// With the program `p`.
    pub fn running(fields: &str) -> Self {
        Self::new().with_program(fields)
    }

    pub fn running_alone(fields: &str) -> Self {
        Self::alone().with_program(fields)
    }

    fn with_program(self, fields: &str) -> Self {
        self.deploy("p", fields);
        self
    }

    pub fn on(cluster: Arc<LocalCluster>, name: &str) -> Self {
        let config = Agent::config_builder().http_status_as_error(false).proxy(None);
        let agent = config.timeout_global(Some(2 * PATIENCE)).build().into();
        Self { token: cluster.token.clone(), tenant: None, cluster, name: name.into(), agent }
    }

    /// On a cluster whose nodes have just been started again.
    pub fn once_ready(cluster: LocalCluster, name: &str) -> Self {
        let space = Self::on(Arc::new(cluster), name);
        for url in space.cluster.urls() {
            eventually(&url, || {
                space.agent.get(format!("{url}/readyz")).call().ok().filter(|it| it.status() == 200)
            });
        }
        space
    }

    /// For a test that has the cluster to itself.
    pub fn into_cluster(self) -> LocalCluster {
        Arc::into_inner(self.cluster).expect("the cluster is not shared")
    }

    pub fn with_token(&self, token: &str) -> Self {
        Self { token: token.into(), ..self.clone() }
    }

    /// Its requests name whoever has the name now.
    pub fn present_tenant(&self) -> Self {
        let anyone = Self { tenant: None, ..self.clone() };
        Self { tenant: Some(anyone.get("").is(200)["tenant"].to_string()), ..anyone }
    }

    pub fn token(&self, arguments: &[&str]) -> String {
        stdout(&self.command(&[&["token"], arguments].concat()).output().unwrap()).trim().into()
    }

    /// One that may read everything, for long enough to be used on a busy machine.
    pub fn brief_token(&self) -> String {
        self.token(&["--space", &self.name, "--user", "ada", "--can", "read", "--expires", "10s"])
    }

    pub fn as_user(&self, user: &str, rights: &str) -> Self {
        self.with_token(&self.token(&["--space", &self.name, "--user", user, "--can", rights]))
    }

    /// The `tidewell` command, aimed at this space.
    pub fn command(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(BINARY);
        command
            .env_clear()
            .env("TIDEWELL_SPACE", &self.name)
            .args(arguments)
            .arg("--dir")
            .arg(&self.cluster.dir);
        command
    }

    /// `line` is a method and a path, which is within the space unless it starts with `/`. Each
    /// attempt goes to another node, and a 503 is retried under the same idempotency key.
    pub fn send_with(&self, line: &str, headers: &[(&str, &str)], body: impl AsRef<[u8]>) -> Reply {
        let (method, path) = line.split_once(' ').unwrap_or((line, ""));
        let path = self.whole_path(path);
        let (key, bearer) = (format!("key-{}", unique_number()), format!("Bearer {}", self.token));
        let mut headers = headers.to_vec();
        if headers.iter().all(|(name, _)| *name != "idempotency-key") {
            headers.push(("idempotency-key", &key));
        }
        headers.extend(self.tenant.as_deref().map(|tenant| ("tidewell-tenant", tenant)));
        headers.extend((!self.token.is_empty()).then_some(("authorization", bearer.as_str())));
        eventually(line, || {
            let node = &self.cluster.nodes[unique_number() % self.cluster.nodes.len()];
            let request = Request::builder().method(method).uri(format!("{}{path}", node.url));
            let request =
                headers.iter().fold(request, |request, (name, value)| request.header(*name, *value));
            let (head, mut body) = self.agent.run(request.body(body.as_ref()).unwrap()).unwrap().into_parts();
            let text = body.with_config().read_to_string().unwrap();
            Some(Reply { status: head.status.as_u16(), text, headers: head.headers })
                .filter(|it| it.status != 503)
        })
    }

    fn whole_path(&self, path: &str) -> String {
        match path {
            "" => format!("/v1/spaces/{}", self.name),
            _ if path.starts_with('/') => path.into(),
            _ => format!("/v1/spaces/{}/{path}", self.name),
        }
    }

    /// The body of a `GET` at one node, as it arrives.
    pub fn stream(&self, node: usize, path: &str) -> Box<dyn Read> {
        let url = format!("{}{}", self.cluster.nodes[node].url, self.whole_path(path));
        let reply = eventually(path, || {
            let request = self.agent.get(&url).header("authorization", format!("Bearer {}", self.token));
            Some(request.call().unwrap()).filter(|reply| reply.status() != 503)
        });
        assert_eq!(reply.status(), 200, "{path}");
        Box::new(reply.into_body().into_reader())
    }

    pub fn send(&self, line: &str, body: impl Display) -> Reply {
        self.send_with(line, &[], body.to_string())
    }

    pub fn get(&self, path: &str) -> Reply {
        self.send(&format!("GET {path}"), "")
    }

    pub fn delete(&self, path: &str) -> Reply {
        self.send(&format!("DELETE {path}"), "")
    }

    /// Returns the code's hash.
    #[track_caller]
    pub fn deploy(&self, program: &str, fields: &str) -> Value {
        self.send(&format!("PUT programs/{program}"), json!({ "source": source(fields) })).is(200)["code"]
            .take()
    }

    /// Returns the document's version.
    #[track_caller]
    pub fn put(&self, id: &str, value: impl Display) -> u64 {
        self.send(&format!("PUT docs/{id}"), value).is(200)["seq"].as_u64().unwrap()
    }

    #[track_caller]
    pub fn doc(&self, id: &str) -> Value {
        self.get(&format!("docs/{id}")).is(200)
    }

    /// Posts to a stream of `p`, and waits for the outcome.
    pub fn post(&self, stream: &str, payload: impl Display) -> Reply {
        self.send(&format!("POST programs/p/streams/{stream}?wait=90"), payload)
    }

    /// The handler's result.
    #[track_caller]
    pub fn run(&self, stream: &str, payload: impl Display) -> Value {
        self.post(stream, payload).is(200)["result"].take()
    }

    /// An array of at least `length` items, once the document is one.
    #[track_caller]
    pub fn wait_for_items(&self, id: &str, length: usize) -> Value {
        eventually(id, || {
            let value: Value = serde_json::from_str(&self.get(&format!("docs/{id}")).text).unwrap();
            value.as_array().is_some_and(|items| items.len() >= length).then_some(value)
        })
    }

    #[track_caller]
    pub fn wait_for_failures(&self, count: usize) -> Vec<Value> {
        eventually("failures", || {
            self.get("failures").is(200)["failures"].as_array().cloned().filter(|all| all.len() >= count)
        })
    }

    #[track_caller]
    pub fn wait_until_drained(&self) {
        eventually("the space to drain", || {
            let status = self.send("GET", "").is(200);
            (status["pendingEvents"] == 0 && status["pendingEffects"] == 0).then_some(())
        });
    }
}

/// One field of each item of an array.
pub fn each(items: &Value, field: &str) -> Value {
    items.as_array().unwrap().iter().map(|item| item[field].clone()).collect()
}

#[track_caller]
pub fn assert_contains(text: impl Display, part: &str) {
    assert!(text.to_string().contains(part), "{part:?} is not in {text}");
}

/// The output of a command that succeeded.
#[track_caller]
pub fn stdout(output: &Output) -> String {
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout.clone()).unwrap()
}

/// The complaint of a command that failed.
#[track_caller]
pub fn stderr(output: &Output) -> String {
    assert!(!output.status.success(), "{}", String::from_utf8_lossy(&output.stdout));
    String::from_utf8(output.stderr.clone()).unwrap()
}
