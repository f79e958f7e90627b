//! Rolling upgrades of real clusters, between `tidewell` and the stand-in for the next release.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Result, ensure};
use tidewell_lab::chaos::{Load, Mock, Recorder, Users, until};
use tidewell_lab::check::check;
use tidewell_lab::client::{Client, Request};
use tidewell_lab::local::{LocalCluster, Options, Role, folder};
use tidewell_model::version::Versions;

const VERSIONS: Versions = Versions::OF_THIS_RELEASE.next();
const NEW_MESSAGE: &str = "got a message of the next version";
const NEW_ROW: &str = "read a row of the next version";
/// How many requests must be answered in each state of the cluster.
const ANSWERS_BETWEEN: u64 = 40;

#[derive(Clone, Copy)]
enum Release {
    This,
    Next,
}

impl Release {
    fn binary(self) -> PathBuf {
        let next = Path::new(env!("CARGO_BIN_EXE_tidewell_next"));
        match self {
            Self::This => next.with_file_name("tidewell"),
            Self::Next => next.into(),
        }
    }
}

struct Operator {
    cluster: LocalCluster,
    client: Client,
}

impl Operator {
    fn start(executors: usize) -> Result<Self> {
        let flags = ["--allow-host", "127.0.0.1"].map(String::from).into();
        let options =
            Options { binary: Some(Release::This.binary()), executors, flags, ..Options::default() };
        let cluster = LocalCluster::start(options)?;
        Ok(Self { client: Client::new(&cluster.urls(), &cluster.token)?, cluster })
    }

    async fn replace(&mut self, node: &str, release: Release) -> Result<()> {
        println!("{node} gets {}", release.binary().display());
        self.cluster.restart_with(node, &release.binary())?;
        self.wait_until_ready().await
    }

    fn replace_all_at_once(&mut self, release: Release) -> Result<()> {
        self.cluster.kill_all()?;
        self.cluster
            .nodes
            .clone()
            .iter()
            .try_for_each(|node| self.cluster.restart_with(&node.name, &release.binary()))
    }

    async fn wait_until_ready(&self) -> Result<()> {
        for node in 0..self.cluster.nodes.len() {
            let is_ready = async || {
                Ok(self.client.send(node, &Request::get("/readyz")).await.is_ok_and(|it| it.status == 200))
            };
            until("a node to be ready", is_ready).await?;
        }
        until("three copies", async || {
            Ok(self.client.cluster().await.is_ok_and(|it| it.under_replicated == 0))
        })
        .await
    }

    /// What the command prints, whether it fails or not.
    fn run(&self, words: &str) -> Result<String> {
        let mut command = Command::new(&self.cluster.binary);
        command.args(words.split(' ')).arg("--dir").arg(&self.cluster.dir);
        let output = command.env_remove("TIDEWELL_URL").env_remove("TIDEWELL_TOKEN").output()?;
        let said = String::from_utf8([output.stdout, output.stderr].concat())?;
        println!("$ tidewell {words}\n{said}");
        Ok(said)
    }

    /// On a busy machine a node may seem down for a moment.
    async fn run_until(&self, words: &str, wanted: &str) -> Result<()> {
        until(wanted, async || Ok(self.run(words)?.contains(wanted))).await
    }

    async fn finalize(&self) -> Result<()> {
        self.run_until("cluster finalize --json", &format!(r#"{{"version":{}}}"#, VERSIONS.newest)).await?;
        until("raised labels", async || Ok(self.labels_are(VERSIONS.newest))).await
    }

    fn labels_are(&self, format: u8) -> bool {
        let label = |store: &String| fs::read_to_string(self.cluster.node(store).data.join("LABEL"));
        let first_line = format!("tidewell data format {format}\n");
        self.cluster
            .names(Role::Store)
            .iter()
            .all(|store| label(store).is_ok_and(|it| it.starts_with(&first_line)))
    }

    fn log_of(&self, node: &str) -> String {
        String::from_utf8_lossy(&fs::read(self.cluster.log_path(node)).unwrap()).into()
    }

    fn has_logged(&self, text: &str) -> bool {
        self.cluster.nodes.iter().any(|node| self.log_of(&node.name).contains(text))
    }

    async fn fail_to_go_back(&mut self, node: &str, reason: &str) -> Result<()> {
        self.cluster.stop(node)?;
        let before = self.log_of(node).len();
        self.cluster.restart_with(node, &Release::This.binary())?;
        until("the earlier release to give up", async || Ok(!self.cluster.is_running(node))).await?;
        let said = self.log_of(node).split_off(before);
        println!("{said}");
        ensure!(said.lines().any(|line| line.starts_with("error: ") && line.contains(reason)));
        self.cluster.kill(node)
    }
}

/// Panics on an error while the cluster still stands, so that its logs are shown.
fn operate(executors: usize, test: impl AsyncFnOnce(&mut Operator) -> Result<()>) {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
    let _entered = runtime.enter();
    let mut operator = Operator::start(executors).unwrap();
    runtime.block_on(test(&mut operator)).unwrap();
    operator.cluster.check_health().unwrap();
}

#[test]
fn rolling_forward_back_and_forward_again_and_finalizing_break_no_promise() {
    operate(0, async |operator| {
        let (mut mock, load) = (Mock::bind().await?, Load { seed: 1, spaces: 4, rate: 75 });
        let users = Users::of(&operator.cluster)?;
        let mut trial = mock.start_trial(operator.client.apart(), users, load, Recorder::in_memory()).await?;
        trial.add_consumers(std::time::Duration::from_secs(3_600)).await?;
        let make_headway = async || {
            let goal = trial.clients.answers() + ANSWERS_BETWEEN;
            until("clients to be answered", async || Ok(trial.clients.answers() >= goal)).await
        };
        let nodes = operator.cluster.names(Role::Store);
        make_headway().await?;
        for release in [Release::Next, Release::This, Release::Next] {
            for node in &nodes {
                // A release is given up because it crashes.
                if matches!(release, Release::This) {
                    operator.cluster.kill(node)?;
                }
                operator.replace(node, release).await?;
                if matches!(release, Release::Next) && *node == nodes[1] {
                    operator.run_until("status", "2 of 3 nodes support the next").await?;
                    operator
                        .run_until("cluster finalize", &format!("support no later one ({})", nodes[2]))
                        .await?;
                }
                make_headway().await?;
            }
        }
        ensure!(operator.labels_are(VERSIONS.oldest));
        ensure!(!operator.has_logged(NEW_MESSAGE) && !operator.has_logged(NEW_ROW));

        operator.finalize().await?;
        operator.run_until("status", &format!("Cluster version {}\n", VERSIONS.newest)).await?;
        for novelty in [NEW_MESSAGE, NEW_ROW] {
            until(novelty, async || Ok(operator.has_logged(novelty))).await?;
        }
        operator.cluster.kill(&nodes[0])?;
        operator.replace(&nodes[0], Release::Next).await?;
        make_headway().await?;

        let verdict = check(&trial.finish().await?).into_result()?;
        for what in ["runs", "effects", "commits", "reads by runs", "reads by clients"] {
            ensure!(verdict.checked.contains_key(what), "the run had no {what}: {verdict}");
        }
        for trouble in ["does not understand", "later release", "malformed", "refused a link"] {
            ensure!(!operator.has_logged(trouble), "{trouble}");
        }
        ensure!(operator.labels_are(VERSIONS.newest));
        Ok(())
    });
}

#[test]
fn finalizing_needs_every_node_and_then_the_earlier_release_refuses_and_harms_nothing() {
    operate(1, async |operator| {
        let [store, executor] =
            [Role::Store, Role::Executor].map(|role| operator.cluster.names(role).remove(0));
        operator.wait_until_ready().await?;
        operator.replace_all_at_once(Release::Next)?;
        operator.wait_until_ready().await?;
        operator.run_until("status", "all nodes support the next").await?;
        operator.cluster.kill(&executor)?;
        operator.run_until("cluster finalize", &format!("are down ({executor})")).await?;
        ensure!(operator.labels_are(VERSIONS.oldest));
        operator.cluster.restart(&executor)?;
        operator.finalize().await?;
        until("a write", async || Ok(!operator.run("put -s a doc 987654321")?.contains("error"))).await?;

        let is_finalized = format!("the cluster has version {}, and tidewell", VERSIONS.newest);
        operator.fail_to_go_back(&executor, &is_finalized).await?;
        operator.cluster.restart_with(&executor, &Release::Next.binary())?;

        operator.cluster.stop(&store)?;
        let data = operator.cluster.node(&store).data.clone();
        let hash = |(path, _): (PathBuf, u64)| (path.clone(), blake3::hash(&fs::read(path).unwrap()));
        let contents = || BTreeMap::from_iter(folder::files(&data).into_iter().map(hash));
        let before = contents();
        operator.fail_to_go_back(&store, &format!("the data folder has format {}", VERSIONS.newest)).await?;
        ensure!(contents() == before);
        operator.replace(&store, Release::Next).await?;

        operator.cluster.wipe(&store)?;
        operator.fail_to_go_back(&store, &is_finalized).await?;
        operator.replace(&store, Release::Next).await?;
        ensure!(operator.labels_are(VERSIONS.newest) && !operator.has_logged("does not understand"));
        operator.run_until("get -s a doc", "987654321").await
    });
}

#[test]
fn a_new_cluster_has_the_newest_version_that_all_its_founders_support() {
    operate(0, async |operator| {
        let nodes = operator.cluster.names(Role::Store);
        for (last, version) in [(Release::This, VERSIONS.oldest), (Release::Next, VERSIONS.newest)] {
            nodes.iter().try_for_each(|node| operator.cluster.wipe(node))?;
            for (node, release) in nodes.iter().zip([Release::Next, Release::Next, last]) {
                operator.cluster.restart_with(node, &release.binary())?;
            }
            operator.run_until("cluster init", "founded already").await?;
            operator.wait_until_ready().await?;
            operator.run_until("status", &format!("Cluster version {version}")).await?;
            ensure!(operator.labels_are(version));
        }
        Ok(())
    });
}

#[test]
fn a_backup_from_after_finalizing_leaves_an_earlier_cluster_free_for_the_one_from_before() {
    let places = tempfile::tempdir().unwrap();
    let [before, after] = ["before", "after"].map(|name| places.path().join(name).display().to_string());
    operate(0, async |operator| {
        let back_up = async |operator: &Operator, value: u32, place: &str| {
            operator.wait_until_ready().await?;
            operator.run_until(&format!("put -s a doc {value}"), "Wrote").await?;
            operator.run_until(&format!("backup --to {place}"), "Backed up").await
        };
        back_up(operator, 123456789, &before).await?;
        operator.replace_all_at_once(Release::Next)?;
        operator.wait_until_ready().await?;
        operator.finalize().await?;
        // A shard learns of the version a moment after its node.
        until(NEW_ROW, async || {
            operator.run("put -s a doc 2").and_then(|_| operator.run("get -s a doc"))?;
            Ok(operator.has_logged(NEW_ROW))
        })
        .await?;
        back_up(operator, 3, &after).await
    });
    operate(0, async |operator| {
        operator.wait_until_ready().await?;
        let refusal =
            format!("nothing was restored: the space \"a\" was saved at version {}", VERSIONS.newest);
        operator.run_until(&format!("restore --from {after}"), &refusal).await?;
        operator.run_until(&format!("restore --from {before}"), "Restored 1 spaces").await?;
        operator.run_until("get -s a doc", "123456789").await
    });
}
