//! The globals that libraries count on.

use serde_json::json;

use crate::support::Space;

#[test]
fn locales_zones_and_urls_give_the_right_values() {
    let space = Space::running(
        "derive: {
            time: () => new Date('2026-01-15T14:00Z').toLocaleTimeString('en-US', { timeZone: 'America/New_York' }),
            price: () => (1234.5).toLocaleString('en-GB', { style: 'currency', currency: 'GBP' }),
            order: () => ['z', 'ä', 'B'].sort((a, b) => a.localeCompare(b, 'de')),
            // As zod's `z.url()` checks.
            valid: () => ['https://example.com/a', 'example.com'].map((text) => {
                try { return !!new URL(text) } catch { return false }
            }),
            bytes: () => new TextEncoder().encode('José').length,
            random: () => [...crypto.getRandomValues(new Uint8Array(1))],
        }",
    );
    assert_eq!(space.doc("@p/time"), "9:00:00 AM");
    assert_eq!(space.doc("@p/price"), "£1,234.50");
    assert_eq!(space.doc("@p/order"), json!(["ä", "B", "z"]));
    assert_eq!(space.doc("@p/valid"), json!([true, false]));
    assert_eq!(space.doc("@p/bytes"), 5);
    assert!(space.get("docs/@p/random").fails(422, "derived_error").contains("only in a handler"));
}
