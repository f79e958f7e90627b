//! A name that 0.3.0 deleted and gave to a second tenant. `write-deleted` made the archive.

use std::process::Command;

use serde_json::{Value, json};
use tempfile::TempDir;
use tidewell_gateway::{Claims, TokenKey};
use tidewell_lab::client::{Client, Method, Request};
use tidewell_lab::local::LocalCluster;

use crate::{BINARY, start, unpack};

#[tokio::test]
async fn a_name_that_format_3_deleted_refuses_its_former_tenant() {
    let dir = unpack("3-deleted");
    check_tenants(&start(Some(&dir)), &dir).await;
}

#[tokio::test]
async fn so_does_its_backup() {
    restore_and_check(&[]).await;
}

#[tokio::test]
async fn so_does_that_space_alone_in_another_cluster() {
    restore_and_check(&["--space", "team"]).await;
}

async fn restore_and_check(options: &[&str]) {
    let (dir, cluster) = (unpack("3-deleted"), start(None));
    let mut restore = Command::new(BINARY);
    restore.args(["restore", "--from"]).arg(dir.path().join("backup")).arg("--dir").arg(&cluster.dir);
    let output = restore.args(options).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    check_tenants(&cluster, &dir).await;
}

async fn check_tenants(cluster: &LocalCluster, dir: &TempDir) {
    let times = std::fs::read(dir.path().join("times.json")).unwrap();
    let [former, ahead] = serde_json::from_slice::<[u64; 2]>(&times).unwrap();
    let later = former + 600;
    let key = TokenKey::from_cluster_secret(&std::fs::read(cluster.dir.join("secret")).unwrap());
    let list_as = async |tenant, iat| {
        let claims = Claims::user("team".parse().unwrap(), "ada", "read".parse().unwrap(), 9_999_999_999);
        let token = key.sign(&claims.unwrap().for_tenant(tenant).issued_at(iat));
        let user = Client::new(&cluster.urls(), &token).unwrap();
        user.send_retrying(&Request::in_space(Method::GET, "team", "docs")).await.unwrap().status
    };
    assert_eq!([list_as(0, former).await, list_as(0, ahead).await, list_as(0, later).await], [401, 401, 200]);
    let never_shown = former + 50 * 365 * 86_400;
    assert_eq!(list_as(0, never_shown).await, 401);

    let admin = Client::new(&cluster.urls(), &cluster.token).unwrap();
    let delete = async |key| loop {
        let answer =
            admin.call::<Value>(&Request::new(Method::DELETE, "/v1/spaces/team").key(key)).await.unwrap();
        if answer["status"] == "deleted" {
            return answer["tenant"].as_u64().unwrap();
        }
    };
    assert_eq!((delete("first").await, admin.get("team", "doc").await.unwrap()), (0, json!("second")));
    admin.call::<Value>(&Request::in_space(Method::PUT, "team", "docs/doc").json(&json!(1))).await.unwrap();

    let next = delete("second").await;
    assert_eq!(
        [list_as(0, later).await, list_as(next, former).await, list_as(next, ahead).await],
        [401, 200, 200]
    );
}

#[tokio::test]
async fn a_new_secret_ends_an_unused_token_from_a_fast_clock_that_outlasts_a_deletion_in_format_3() {
    let dir = unpack("3-deleted");
    let key = TokenKey::from_cluster_secret(&std::fs::read(dir.path().join("secret")).unwrap());
    std::fs::write(dir.path().join("secret"), "a new secret, of well over thirty-two bytes").unwrap();
    let (cluster, times) = (start(Some(&dir)), std::fs::read(dir.path().join("times.json")).unwrap());
    let [former, _] = serde_json::from_slice::<[u64; 2]>(&times).unwrap();
    let claims = Claims::user("team".parse().unwrap(), "ada", "read".parse().unwrap(), 9_999_999_999);
    // The first tenant's signer was ten minutes ahead.
    let user = Client::new(&cluster.urls(), &key.sign(&claims.unwrap().issued_at(former + 600))).unwrap();
    let status = user.send_retrying(&Request::in_space(Method::GET, "team", "docs")).await.unwrap().status;
    assert_eq!(status, 401);
}
