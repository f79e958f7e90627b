//! Text with the names of claims in braces, such as `t-{org_id}`.

use tidewell_model::ids::excerpt;

pub struct Template<'a> {
    head: &'a str,
    /// Each claim, with the text that follows it.
    parts: Vec<(&'a str, &'a str)>,
}

impl<'a> Template<'a> {
    pub fn parse(text: &'a str) -> Result<Self, String> {
        let flaw = |cause: &str| format!("{:?} {cause}", excerpt(text));
        let mut pieces = text.split('{');
        let head = pieces.next().unwrap_or_default();
        let parts = pieces.map(|piece| piece.split_once('}').filter(|(claim, _)| !claim.trim().is_empty()));
        let parts =
            parts.map(|part| part.map(|(claim, after)| (claim.trim(), after))).collect::<Option<Vec<_>>>();
        let parts = parts.filter(|parts| !head.contains('}') && parts.iter().all(|it| !it.1.contains('}')));
        let parts = parts.ok_or_else(|| flaw("has a brace that does not enclose the name of a claim"))?;
        if parts.iter().rev().skip(1).any(|(_, after)| after.is_empty()) {
            return Err(flaw("needs a separator between its claims"));
        }
        Ok(Self { head, parts })
    }

    pub fn ends_with_a_claim(&self) -> bool {
        self.parts.last().is_some_and(|(_, after)| after.is_empty())
    }

    /// Whether the two might give the same text.
    pub fn may_meet(&self, other: &Self) -> bool {
        let may_give = |it: &Self, start: &str| !it.parts.is_empty() && start.starts_with(it.head);
        self.head == other.head || may_give(self, other.head) || may_give(other, self.head)
    }

    /// Different claims give different names. The last one may hold anything, since the name's end closes it.
    pub fn name(&self, claim: impl Fn(&str) -> Result<String, String>) -> Result<String, String> {
        self.fill(self.parts.len().saturating_sub(1), claim)
    }

    /// Of two results, neither starts with the other.
    pub fn prefix(&self, claim: impl Fn(&str) -> Result<String, String>) -> Result<String, String> {
        self.fill(self.parts.len(), claim)
    }

    /// The first `closed` claims may not hold the character that follows them.
    fn fill(&self, closed: usize, claim: impl Fn(&str) -> Result<String, String>) -> Result<String, String> {
        let mut text = self.head.to_owned();
        for (place, (name, after)) in self.parts.iter().enumerate() {
            let value = claim(name)?;
            if let Some(separator) = after.chars().next().filter(|it| place < closed && value.contains(*it)) {
                return Err(format!("its claim `{name}` holds {separator:?}, which is to end that claim"));
            }
            // Derived values and the admin's name start so.
            if value.starts_with('@') && (text.is_empty() || text.ends_with(':')) {
                return Err(format!("its claim `{name}` starts with '@'"));
            }
            text.extend([&value, *after]);
        }
        Ok(text)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_claim_cannot_reach_into_anothers_name_or_prefix() {
        let (name, prefix) = (true, false);
        for (is_name, template, value, expected) in [
            (name, "t-{org}-live", "a-b", Some("t-a-b-live")),
            (name, "{org}-{org}", "a-b", None),
            (name, "{org}.{ org }", "a-b", Some("a-b.a-b")),
            (prefix, "read:inbox/{sub}/", "x,deploy:{sub}", Some("read:inbox/x,deploy:{sub}/")),
            (prefix, "read:inbox/{sub}/", "ada/drafts", None),
            (prefix, "read:{sub}/", "@inbox", None),
            (prefix, "read:inbox/{sub}/", "@ada", Some("read:inbox/@ada/")),
        ] {
            let (parsed, claim) = (Template::parse(template).unwrap(), |_: &str| Ok(value.to_owned()));
            let filled = if is_name { parsed.name(claim) } else { parsed.prefix(claim) };
            assert_eq!(filled.ok().as_deref(), expected, "{template} with {value}");
        }
    }

    #[test]
    fn stray_braces_and_claims_side_by_side_are_refused() {
        for text in ["{", "}", "{}", "{a}}", "{{a}}", "{a}{b}", "a}{b}"] {
            assert!(Template::parse(text).is_err(), "{text}");
        }
    }

    #[test]
    fn templates_are_apart_only_if_their_starts_show_it() {
        let meet = |one, other| Template::parse(one).unwrap().may_meet(&Template::parse(other).unwrap());
        assert!(meet("a", "a") && meet("{x}", "a") && meet("t-a", "t-{x}") && meet("t{x}", "t-{y}"));
        assert!(!meet("a", "ab") && !meet("a:{x}", "b:{x}") && !meet("t", "t-{x}"));
    }
}
