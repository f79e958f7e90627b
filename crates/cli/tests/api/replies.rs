//! Someone hears of every refusal, and what a sender has heard stays true.

use serde_json::{Value, json};

use crate::support::{Reply, Space, each, eventually};

const SHOP: &str = "on: {
    send(ctx, [to, options]) { ctx.send(to, null, options); },
    call(ctx) { ctx.request(ctx.secret('missing'), { replyTo: '_note' }); },
    _sell(ctx) { ctx.set('sold', ctx.get('stock').item); },
    _pick(ctx) { ctx.set('picked', ctx.get('stock') ?? ctx.reject('sold_out')); },
    _note(ctx, { error }) { ctx.set('replies', [...(ctx.get('replies') ?? []), error?.code ?? 'ok']); },
    refuse: (ctx) => ctx.reject('no'),
}, onChange: { watched: (ctx) => ctx.reject('not_that') }";

fn buyer_and_shop() -> (Space, Space) {
    let (buyer, shop) = (Space::running(SHOP), Space::running(SHOP));
    shop.send("PUT programs/p", json!({ "acceptFrom": [buyer.name] })).is(200);
    (buyer, shop)
}

fn path_of(failure: &Value) -> String {
    format!("failures/{}", failure["id"].as_str().unwrap())
}

fn retry(space: &Space, failure: &Value) -> Reply {
    space.send(&format!("POST {}/retry", path_of(failure)), "")
}

#[test]
fn a_failure_that_was_its_senders_reply_can_be_dismissed_and_not_retried() {
    let (buyer, shop) = buyer_and_shop();
    for (count, stream) in (1..).zip(["_sell", "absent"]) {
        buyer.run("send", json!([format!("{}/p/{stream}", shop.name), { "replyTo": "_note" }]));
        buyer.wait_for_items("replies", count);
    }
    buyer.run("call", "");
    let replies = json!(["handler_threw", "undeliverable", "undeliverable"]);
    assert_eq!(buyer.wait_for_items("replies", 3), replies);

    shop.put("stock", json!({ "item": "tea" }));
    for (space, count) in [(&shop, 1), (&buyer, 2)] {
        for failure in space.wait_for_failures(count) {
            retry(space, &failure).fails(409, "already_replied");
            assert_eq!(failure["replied"], true);
            space.delete(&path_of(&failure)).is(200);
        }
        space.wait_until_drained();
    }
    shop.get("docs/sold").fails(404, "not_found");
    assert_eq!(buyer.doc("replies"), replies);
}

#[test]
fn a_rejection_is_listed_if_nobody_hears_it_and_can_be_retried() {
    let (buyer, shop) = buyer_and_shop();
    let address = format!("{}/p/_pick", shop.name);
    shop.post("refuse", "").fails(422, "rejected");
    buyer.run("send", json!([address, { "replyTo": "_note" }]));
    assert_eq!(buyer.wait_for_items("replies", 1), json!(["rejected"]));
    assert_eq!(shop.get("failures").is(200)["failures"], json!([]));

    buyer.run("send", json!([address, {}]));
    buyer.wait_until_drained();
    shop.put("watched", 1);
    shop.run("send", json!(["p/_pick", { "replyTo": "refuse" }]));
    shop.wait_until_drained();
    let failures = shop.get("failures").is(200)["failures"].take();
    assert_eq!(each(&each(&failures, "error"), "reason"), json!(["sold_out", "not_that", "no"]));
    assert_eq!(each(&failures, "replied"), json!([false, false, false]));

    shop.put("stock", 3);
    retry(&shop, &failures[0]).is(202);
    shop.wait_until_drained();
    assert_eq!(shop.doc("picked"), 3);
}

#[test]
fn the_examples_expense_and_budget_agree_after_a_ledger_is_mended() {
    let (team, finance) = (Space::running(SHOP), Space::new());
    let ledger = format!("{}/ledger/_pay", finance.name);
    let config = json!({ "approver": "inbox/notify", "ledger": ledger, "remindAfterMs": 3_600_000 });
    let approval = include_str!("../../../../examples/approval.ts");
    team.deploy("inbox", "on: { notify() {} }");
    team.send("PUT programs/p", json!({ "source": approval, "config": config })).is(200);
    let ledger = include_str!("../../../../examples/ledger.ts");
    finance.send("PUT programs/ledger", json!({ "source": ledger })).is(200);
    finance.put("budget", 1_000);
    let approve = || {
        team.run("decide", json!({ "id": "1", "approve": true }));
        let state = || Some(team.doc("expenses/1")["state"].take()).filter(|state| state != "paying");
        (eventually("the ledger's reply", state), finance.doc("budget"))
    };

    team.run("submit", json!({ "id": "1", "amount": 250, "purpose": "a desk" }));
    assert_eq!(approve(), (json!("unpaid"), json!(1_000)));
    finance.send("PUT programs/ledger", json!({ "acceptFrom": [team.name] })).is(200);
    let failure = &team.wait_for_failures(1)[0];
    retry(&team, failure).fails(409, "already_replied");
    let forced = format!("POST failures/{}/retry?force=true", failure["id"].as_str().unwrap());
    team.send(&forced, "").fails(409, "already_replied");
    assert_eq!(approve(), (json!("paid"), json!(750)));
}
