//! What the operator is told while copies are missing.

use std::process::Command;

use anyhow::{Result, ensure};
use tidewell_lab::chaos::until;

#[tokio::test]
async fn the_status_counts_groups_that_lack_a_copy_against_all_groups() -> Result<()> {
    let (mut cluster, mut said) = (crate::start(3, &[]).await?, String::new());
    cluster.kill("node-3")?;
    until("every group to lack a copy", async || {
        let output = Command::new(&cluster.binary).args(["status", "--dir"]).arg(&cluster.dir).output()?;
        said = String::from_utf8(output.stdout)?;
        Ok(said.contains("25 without three current copies"))
    })
    .await?;
    ensure!(said.contains("25 groups (24 shards and the control group), 25 without"), "{said}");
    Ok(())
}
