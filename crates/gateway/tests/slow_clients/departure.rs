//! A node that stops, and the clients that stay.

use serde_json::json;

use super::watches::BRIEFLY;
use super::*;

async fn rest_of(mut client: DuplexStream) -> String {
    let mut bytes = Vec::new();
    client.read_to_end(&mut bytes).await.unwrap();
    String::from_utf8_lossy(&bytes).into()
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_balancer_is_told_first_and_is_served_until_it_has_noticed() {
    let rig = Rig::new();
    let check =
        async |method| status(&mut rig.open(&format!("{method} /readyz HTTP/1.1\r\n\r\n")).await).await;
    for method in ["GET", "HEAD", "OPTIONS"] {
        assert_eq!(check(method).await, 200);
        sleep(2 * SECOND).await;
    }
    let balancer = async {
        for _ in 0..3 {
            sleep(2 * SECOND).await;
            assert_eq!(check("OPTIONS").await, 503);
        }
        let mut client = rig.open(HEALTH).await;
        let mut answer = [0; 1024];
        assert!(client.read(&mut answer).await.unwrap() > 0);
        let answer = String::from_utf8_lossy(&answer);
        assert!(answer.starts_with("HTTP/1.1 200") && !answer.contains("connection: close"), "{answer}");
    };
    tokio::join!(rig.gateway.close(), balancer);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn whatever_is_open_at_the_end_gets_a_retryable_error_and_a_proper_close() {
    let rig = Rig::reading(|_| (BRIEFLY, Ok(json!(1))));
    let stream = rig.request("GET /v1/spaces/s/watch?id=a", 0, "").await;
    let many = r#"[{"id":1,"watch":{"space":"s","ids":["a"]}}]"#;
    let streams = rig.request("POST /v1/watch", many.len(), many).await;
    let (deploy, idle, socket) = (rig.deploy("s").await, rig.open(HEALTH).await, rig.socket().await);
    let mut busy_socket = rig.socket().await;
    let request =
        json!({ "id": 1, "method": "PUT", "path": "/v1/spaces/t/programs/p", "body": { "source": "1" } });
    send_frame(&mut busy_socket, LAST | TEXT, request.to_string().as_bytes()).await;
    sleep(SECOND).await;

    let began = Instant::now();
    rig.gateway.close().await;
    for open in [stream, streams] {
        let text = rest_of(open).await;
        assert!(text.starts_with("HTTP/1.1 200") && text.ends_with("\r\n0\r\n\r\n"), "{text}");
        assert!(text.contains("this node is stopping") && text.contains(r#""retryable":true"#), "{text}");
    }
    let text = rest_of(deploy).await;
    assert!(text.starts_with("HTTP/1.1 503") && text.contains("this node is stopping"), "{text}");
    assert!(rest_of(idle).await.starts_with("HTTP/1.1 200"));
    assert!(began.elapsed() < SECOND, "no heartbeat had to wake them");
    for (mut socket, code) in [(socket, 4410_u16), (busy_socket, 4503)] {
        assert!(short_frame(&mut socket).await.starts_with(&code.to_be_bytes()), "{code}");
    }
}
