//! The life of the StatefulSet in `deploy/kubernetes.yaml`, with processes in place of containers.
//!
//! The manifest's two pauses, before a stop and after a start, are left out. Nothing may depend on them.

mod pods;

use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use anyhow::{Result, ensure};
use rustix::process::Signal;
use tidewell_lab::local::process::wait_for;

use crate::pods::{Pods, output_of, spec_of};

const ADD: &[&str] = &["post", "counter/add", "null"];
const BETWEEN_POSTS: Duration = Duration::from_millis(100);

fn start_all(pods: &mut Pods, place_of: impl Fn(usize) -> usize) -> Result<()> {
    for number in pods.numbers() {
        pods.start(number, place_of(number))?;
        if pods.set["podManagementPolicy"].as_str() != Some("Parallel") {
            pods.publish(number)?;
            pods.await_probe(number, "readinessProbe")?;
        }
    }
    Ok(())
}

fn await_all(pods: &Pods, probe: &str) -> Result<()> {
    pods.numbers().try_for_each(|number| pods.await_probe(number, probe))
}

/// Its counter is at 1.
fn founded() -> Result<Pods> {
    let mut pods = Pods::new()?;
    start_all(&mut pods, |number| number)?;
    wait_for("a name not to resolve", || Ok(pods.log(0).contains("cannot reach the seed").then_some(())))?;
    await_all(&pods, "livenessProbe")?;
    pods.numbers().try_for_each(|number| pods.publish(number))?;
    ensure!(!pods.passes(0, "readinessProbe")?, "empty stores wait for the operator");
    let mut init = pods.admin(&["cluster", "init"])?;
    wait_for("the founding", || {
        Ok((init.output()?.status.success() || pods.passes(0, "readinessProbe")?).then_some(()))
    })?;
    await_all(&pods, "readinessProbe")?;
    let program = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/containers/counter.ts");
    output_of(&mut pods.admin(&["deploy", program])?)?;
    ensure!(output_of(&mut pods.admin(ADD)?)? == "1");
    Ok(pods)
}

#[test]
fn pods_are_replaced_in_turn_at_new_addresses_and_no_post_fails_or_counts_twice() -> Result<()> {
    let mut pods = founded()?;
    ensure!(pods.set["updateStrategy"]["type"].as_str() == Some("RollingUpdate"));
    let at_once =
        spec_of("PodDisruptionBudget", "tidewell")?["maxUnavailable"].as_i64().unwrap().try_into()?;
    let (mut add, (replacing, replaced)) = (pods.admin(ADD)?, mpsc::channel::<()>());
    let client = std::thread::spawn(move || {
        for count in 2.. {
            let is_last = replaced.recv_timeout(BETWEEN_POSTS) != Err(RecvTimeoutError::Timeout);
            assert_eq!(output_of(&mut add).unwrap(), count.to_string());
            if is_last {
                break;
            }
        }
    });
    for numbers in Vec::from_iter(pods.numbers().rev()).chunks(at_once) {
        numbers.iter().try_for_each(|&number| pods.delete(number, Signal::TERM))?;
        for &number in numbers {
            pods.start(number, pods.numbers().end + number)?;
            pods.publish(number)?;
            pods.await_probe(number, "readinessProbe")?;
        }
    }
    drop(replacing);
    client.join().unwrap();
    await_all(&pods, "readinessProbe")
}

#[test]
fn pods_that_were_all_lost_wait_for_each_other_and_come_back_in_each_others_places() -> Result<()> {
    let mut pods = founded()?;
    let count = pods.numbers().end;
    pods.numbers().try_for_each(|number| pods.delete(number, Signal::KILL))?;

    // Why they must not start in order: even two are not ready without the third, and must be left running.
    for number in 0..count - 1 {
        pods.start(number, number)?;
    }
    let mut status = pods.admin(&["status"])?;
    wait_for("the last pod to be missed", || {
        let said = output_of(&mut status).unwrap_or_else(|error| error.to_string());
        Ok(said.contains(&format!("--without tidewell-{}", count - 1)).then_some(()))
    })?;
    pods.await_probe(0, "livenessProbe")?;
    ensure!(!pods.passes(0, "readinessProbe")?);
    pods.numbers().try_for_each(|number| pods.delete(number, Signal::KILL))?;

    // At first each name leads to another pod.
    start_all(&mut pods, |number| (number + 1) % count)?;
    pods.numbers().try_for_each(|number| pods.publish(number))?;
    await_all(&pods, "readinessProbe")?;
    ensure!(output_of(&mut pods.admin(ADD)?)? == "2");
    Ok(())
}
