//! Leaders change while one store's disk is nearly full.

use std::time::Duration;

use anyhow::{Result, ensure};
use serde_json::json;
use tokio::time::sleep;

use super::lost_majority::{await_three_copies, found_with_data, write_everywhere};
use super::trial::{Passed, run_alone};
use super::world::World;
use super::world::knobs::Knobs;
use crate::client::{Method, Request};

const SPACES: usize = 12;

pub fn run_new_leaders_on_a_nearly_full_disk(seed: u64) -> Result<Passed> {
    run_alone(async move {
        let world = World::new(seed, Knobs::of_a_fleet);
        let (mut machines, client) = found_with_data(&world).await?;
        machines[0].conditions().is_nearly_full = true;
        sleep(Duration::from_secs(1)).await;
        let keep_writing = async {
            for number in 0.. {
                let put =
                    Request::doc(Method::PUT, &format!("new-{}", number % SPACES), "doc").json(&json!(1));
                let answer = client.send(0, &put).await;
                ensure!(!answer.is_ok_and(|it| it.success().is_ok()), "write {number} was taken");
                sleep(Duration::from_millis(5)).await;
            }
            Ok(())
        };
        let change_leaders = async {
            for store in &mut machines[1..3] {
                store.stop().await;
                store.start();
                sleep(Duration::from_secs(10)).await;
                await_three_copies(&client).await?;
            }
            anyhow::Ok(())
        };
        tokio::select! {
            biased;
            result = change_leaders => result?,
            result = keep_writing => result?,
        }
        machines[0].conditions().is_nearly_full = false;
        write_everywhere(&client, "after").await?;
        Ok(Passed::of(&world, Default::default()))
    })
}
