//! Runs the manifest's pods as processes, each at a loopback address of its own.

use std::fs::{self, File};
use std::net::Ipv4Addr;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rustix::process::Signal;
use tempfile::TempDir;
use tidewell_lab::local::Ports;
use tidewell_lab::local::process::{Group, has_ended, wait_for};
use ureq::tls::TlsConfig;
use yaml_rust2::{Yaml, YamlLoader};

const NAMESPACE: &str = "shop";
const SECRET: &str = "the secret of the pods";

struct Pod {
    pid: u32,
    address: Ipv4Addr,
}

pub struct Pods {
    /// The StatefulSet's `spec`.
    pub set: Yaml,
    /// That of the Service which gives the pods their names.
    service: Yaml,
    running: Vec<Option<Pod>>,
    group: Group,
    /// Only its number is used, to pick addresses that no other test has.
    claim: Ports,
    secret: String,
    dir: TempDir,
}

fn text(yaml: &Yaml) -> &str {
    yaml.as_str().expect("the manifest has a text there")
}

fn items(yaml: &Yaml) -> &[Yaml] {
    yaml.as_vec().expect("the manifest has a list there")
}

pub fn spec_of(kind: &str, name: &str) -> Result<Yaml> {
    let objects = YamlLoader::load_from_str(include_str!("../../../../deploy/kubernetes.yaml"))?;
    let found = objects.iter().find(|it| text(&it["kind"]) == kind && text(&it["metadata"]["name"]) == name);
    Ok(found.with_context(|| format!("the manifest has no {kind} {name}"))?["spec"].clone())
}

pub fn output_of(command: &mut Command) -> Result<String> {
    let output = command.output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?.trim().into())
}

impl Pods {
    pub fn new() -> Result<Self> {
        tidewell_node::install_cryptography();
        let set = spec_of("StatefulSet", "tidewell")?;
        let pods = Self {
            service: spec_of("Service", text(&set["serviceName"]))?,
            running: (0..set["replicas"].as_i64().context("no replicas")?).map(|_| None).collect(),
            set,
            group: Group::new()?,
            claim: Ports::reserve(1)?,
            secret: format!("{SECRET} {}", rand::random::<u64>()),
            dir: TempDir::new()?,
        };
        for folder in ["names", "tidewell", "tidewell-tls"] {
            fs::create_dir(pods.path(folder))?;
        }
        let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/containers/names.c");
        output_of(Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(pods.path("names.so")))?;
        // The two Secrets that the manual has an operator make.
        fs::write(pods.path("tidewell/1"), &pods.secret)?;
        let manual = include_str!("../../../../docs/containers.md").replace("\\\n", "");
        let line = manual.lines().find(|line| line.starts_with("openssl req")).context("no certificate")?;
        let mut shell = Command::new("sh");
        output_of(shell.args(["-c", line]).env("NS", NAMESPACE).current_dir(pods.path("tidewell-tls")))?;
        Ok(pods)
    }

    pub fn numbers(&self) -> std::ops::Range<usize> {
        0..self.running.len()
    }

    fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    fn container(&self) -> &Yaml {
        &self.set["template"]["spec"]["containers"][0]
    }

    fn host(&self, number: usize) -> String {
        format!("tidewell-{number}.{}.{NAMESPACE}.svc", text(&self.set["serviceName"]))
    }

    fn pod(&self, number: usize) -> &Pod {
        self.running[number].as_ref().expect("it has been started")
    }

    pub fn log(&self, number: usize) -> String {
        fs::read_to_string(self.path(&format!("{number}.log"))).unwrap_or_default()
    }

    fn tidewell(&self) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_tidewell"));
        command.env_clear().env("LD_PRELOAD", self.path("names.so")).env("NAMES", self.path("names"));
        command
    }

    /// The container's arguments, with its variables, its mounts and its address put in.
    fn arguments(&self, number: usize, machine: &str, address: Ipv4Addr) -> Result<Vec<String>> {
        let mut changes = vec![("0.0.0.0".to_owned(), address.to_string())];
        for variable in items(&self.container()["env"]).iter().rev() {
            let value = match variable["valueFrom"]["fieldRef"]["fieldPath"].as_str() {
                None => text(&variable["value"]).into(),
                Some("metadata.name") => format!("tidewell-{number}"),
                Some("metadata.namespace") => NAMESPACE.into(),
                Some("spec.nodeName") => machine.into(),
                Some(other) => bail!("no stand-in for {other}"),
            };
            changes.push((format!("$({})", text(&variable["name"])), value));
        }
        for mount in items(&self.container()["volumeMounts"]) {
            let mut volumes = items(&self.set["template"]["spec"]["volumes"]).iter();
            let folder = match volumes.find(|volume| volume["name"] == mount["name"]) {
                Some(volume) if !volume["emptyDir"].is_badvalue() => continue,
                Some(volume) => self.path(text(&volume["secret"]["secretName"])),
                None => {
                    ensure!(self.set["volumeClaimTemplates"][0]["metadata"]["name"] == mount["name"]);
                    let volume = self.path(&format!("volume-{number}"));
                    fs::create_dir_all(volume.join("lost+found")).map(|()| volume)?
                }
            };
            changes.push((format!("={}", text(&mount["mountPath"])), format!("={}", folder.display())));
        }
        let fill =
            |word: &Yaml| changes.iter().fold(text(word).to_owned(), |it, (from, to)| it.replace(from, to));
        Ok(items(&self.container()["args"]).iter().map(fill).collect())
    }

    /// `place` stands for its address and its machine. Its name goes on meaning what it meant.
    pub fn start(&mut self, number: usize, place: usize) -> Result<()> {
        let [high, low] = self.claim.first.to_be_bytes();
        let address = Ipv4Addr::new(127, high, low, u8::try_from(place + 1)?);
        let log = File::options().create(true).append(true).open(self.path(&format!("{number}.log")))?;
        let mut command = self.tidewell();
        command.args(self.arguments(number, &format!("machine-{place}"), address)?).stderr(log);
        self.running[number] = Some(Pod { pid: self.group.spawn(&mut command)?, address });
        self.await_probe(number, "startupProbe")
    }

    /// Lets its name lead to its address, as soon as the Service would.
    pub fn publish(&self, number: usize) -> Result<()> {
        ensure!(self.service["clusterIP"].as_str() == Some("None"), "only a headless Service names its pods");
        if self.service["publishNotReadyAddresses"].as_bool() != Some(true) {
            self.await_probe(number, "readinessProbe")?;
        }
        std::os::unix::fs::symlink(self.pod(number).address.to_string(), self.path("name"))?;
        Ok(fs::rename(self.path("name"), self.path("names").join(self.host(number)))?)
    }

    pub fn passes(&self, number: usize, probe: &str) -> Result<bool> {
        let (Pod { pid, address }, get) = (self.pod(number), &self.container()[probe]["httpGet"]);
        ensure!(self.group.is_running(*pid), "pod {number} has ended");
        let (scheme, port) = (text(&get["scheme"]).to_lowercase(), get["port"].as_i64().context("no port")?);
        // A kubelet checks no certificate either.
        let tls = TlsConfig::builder().disable_verification(true).build();
        let config = ureq::Agent::config_builder().proxy(None).tls_config(tls);
        let agent = config.timeout_global(Some(Duration::from_secs(30))).build().new_agent();
        Ok(agent.get(format!("{scheme}://{address}:{port}{}", text(&get["path"]))).call().is_ok())
    }

    pub fn await_probe(&self, number: usize, probe: &str) -> Result<()> {
        wait_for(&format!("the {probe} of pod {number}"), || Ok(self.passes(number, probe)?.then_some(())))
    }

    /// A pod's shared memory goes with it, and so does its marker.
    pub fn delete(&mut self, number: usize, signal: Signal) -> Result<()> {
        let Some(Pod { pid, .. }) = self.running[number].take() else { return Ok(()) };
        self.group.signal(pid, signal);
        wait_for("a pod to end", || Ok(has_ended(pid).then_some(())))?;
        Ok(fs::remove_file(tidewell_node::marker_path(
            self.secret.as_bytes(),
            &format!("tidewell-{number}"),
        )?)?)
    }

    /// A command of the admin's, which may go to any pod.
    pub fn admin(&self, words: &[&str]) -> Result<Command> {
        let secret = self.path("tidewell/1");
        let token = output_of(self.tidewell().args(["token", "--admin", "--secret-file"]).arg(secret))?;
        let urls = Vec::from_iter(self.numbers().map(|number| format!("https://{}:7400", self.host(number))));
        let mut command = self.tidewell();
        command.env("SSL_CERT_FILE", self.path("tidewell-tls/tls.crt")).env("TIDEWELL_SPACE", "team");
        command.args(words).args(["--url", &urls.join(","), "--token", &token]);
        Ok(command)
    }
}

impl Drop for Pods {
    fn drop(&mut self) {
        for number in self.numbers() {
            let _ = self.delete(number, Signal::KILL);
            eprintln!("==> pod {number} <==\n{}", self.log(number));
        }
        self.group.end();
    }
}
