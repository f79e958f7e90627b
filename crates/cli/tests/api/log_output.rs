//! A node's own log.

use tidewell_lab::local::LocalCluster;

use crate::support::{Space, options};

#[test]
fn nodes_serve_although_no_line_of_their_logs_can_be_written() {
    let mut cluster = LocalCluster::start(options("")).unwrap();
    cluster.kill_all().unwrap();
    for name in Vec::from_iter(cluster.nodes.iter().map(|node| node.name.clone())) {
        let node = cluster.nodes.iter_mut().find(|it| it.name == name).unwrap();
        node.command.splice(0..0, ["sh", "-c", r#"exec "$@" 2>/dev/full"#, "sh"].map(String::from));
        cluster.restart(&name).unwrap();
    }
    let space = Space::once_ready(cluster, "team");
    space.put("kept", 1);
    space.cluster.check_health().unwrap();
}
