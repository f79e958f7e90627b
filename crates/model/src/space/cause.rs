//! What has led to an event.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::event::{Event, EventId, Source};
use crate::{Leadership, Name, Seq, Text};

/// A post without a trace has nothing to record here, and pays one byte for it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cause(Option<Arc<Known>>);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Known {
    parent: Option<EventId>,
    /// `None` if it is the parent.
    root: Option<EventId>,
    user: Option<Text>,
    /// From version 7, a space and the post's `tracestate` may follow.
    traceparent: Option<Text>,
}

/// W3C Trace Context asks that so much of a `tracestate` is passed on.
const TRACESTATE_BYTES: usize = 512;

/// A post's `traceparent`, and its `tracestate` if it had one.
pub type TraceContext<'a> = (&'a str, Option<&'a str>);

/// A cause as a row has it. Most are an effect's, whose own id tells all but a number.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ShortCause {
    None,
    /// Only a parent, which has this seq in the effect's source and leadership.
    Sender(Seq),
    Whole(Cause),
}

/// An effect's source, and the leadership that numbered it.
pub type Origin<'a> = Option<(&'a Name, Leadership)>;

impl EventId {
    /// The one that has the event.
    pub fn space(&self) -> &Name {
        let (Self::Local { space, .. } | Self::Effect { target: space, .. }) = self;
        space
    }

    pub fn origin(&self) -> Origin<'_> {
        if let Self::Effect { source, place, .. } = self { Some((source, place.leadership)) } else { None }
    }
}

impl ShortCause {
    pub fn new(cause: &Cause, origin: Origin<'_>) -> Self {
        match cause.0.as_deref() {
            None => Self::None,
            Some(Known {
                parent: Some(EventId::Local { space, seq, leadership }),
                root: None,
                user: None,
                traceparent: None,
            }) if origin == Some((space, *leadership)) => Self::Sender(*seq),
            Some(_) => Self::Whole(cause.clone()),
        }
    }

    pub fn whole(self, origin: Origin<'_>) -> Cause {
        match (self, origin) {
            (Self::Whole(cause), _) => cause,
            (Self::Sender(seq), Some((space, leadership))) => {
                let parent = Some(EventId::Local { space: space.clone(), seq, leadership });
                Cause::of(Known { parent, ..Known::default() })
            }
            _ => Cause::NONE,
        }
    }
}

/// As programs and clients see it.
#[derive(Serialize)]
pub struct ShownCause {
    #[serde(skip_serializing_if = "Option::is_none")]
    parent: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    root: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    user: Option<Text>,
    #[serde(skip_serializing_if = "Option::is_none")]
    traceparent: Option<Text>,
}

impl Cause {
    pub const NONE: Self = Self(None);

    /// As W3C Trace Context says, a header that is not valid is ignored, and a later version is read as version 00.
    pub fn traced(header: &str) -> Self {
        let is_hex = |part: &str, length| {
            part.len() == length && part.bytes().all(|it| matches!(it, b'0'..=b'9' | b'a'..=b'f'))
        };
        let is_id = |part: &str, length| is_hex(part, length) && part.bytes().any(|it| it != b'0');
        match header.splitn(5, '-').collect::<Vec<_>>()[..] {
            ["ff", ..] | ["00", _, _, _, _] => Self::NONE,
            [version, trace, span, flags, ..]
                if is_hex(version, 2) && is_id(trace, 32) && is_id(span, 16) && is_hex(flags, 2) =>
            {
                Self::of(Known {
                    traceparent: Some(format!("00-{trace}-{span}-{flags}").into()),
                    ..Known::default()
                })
            }
            _ => Self::NONE,
        }
    }

    fn of(known: Known) -> Self {
        Self(Some(Arc::new(known)))
    }

    fn known(&self) -> Known {
        self.0.as_deref().cloned().unwrap_or_default()
    }

    pub fn parent(&self) -> Option<&EventId> {
        self.0.as_ref()?.parent.as_ref()
    }

    /// The first of the chain of the event `id`, which it has led to.
    pub fn root<'a>(&'a self, id: &'a EventId) -> &'a EventId {
        self.0.as_ref().and_then(|known| known.root.as_ref()).or(self.parent()).unwrap_or(id)
    }

    /// With as many whole entries of these `tracestate` headers as fit, if it has a `traceparent`. From version 7.
    pub fn with_tracestate(self, headers: &[&str]) -> Self {
        let Some(parent) = self.traceparent() else { return self };
        let is_entry = |it: &&str| it.contains('=') && it.bytes().all(|byte| matches!(byte, b' '..=b'~'));
        let mut bytes = 0;
        let fits = |entry: &&str| {
            bytes += entry.len() + 1;
            bytes <= TRACESTATE_BYTES + 1
        };
        let entries =
            headers.iter().flat_map(|it| it.split(',')).map(str::trim).filter(is_entry).take_while(fits);
        let both = format!("{parent} {}", Vec::from_iter(entries).join(","));
        Self::of(Known { traceparent: Some(both.trim_end().into()), ..self.known() })
    }

    pub fn traceparent(&self) -> Option<&str> {
        Some(self.trace_context()?.0)
    }

    fn trace_context(&self) -> Option<TraceContext<'_>> {
        let both = self.0.as_ref()?.traceparent.as_ref()?;
        Some(both.split_once(' ').map_or((both, None), |(parent, state)| (parent, Some(state))))
    }

    /// `None` leaves it as it is.
    pub fn by(self, user: Option<Text>) -> Self {
        if user.is_some() { Self::of(Known { user, ..self.known() }) } else { self }
    }

    pub fn without_user(self) -> Self {
        Self::of(Known { user: None, ..self.known() })
    }

    /// A user's name means nothing in another space, and is none of its business.
    pub fn leave_space(&mut self) {
        if let Some(known) = self.0.as_mut().filter(|known| known.user.is_some()) {
            Arc::make_mut(known).user = None;
        }
    }

    /// `id` is that of the event which it has led to.
    pub fn shown(&self, id: &EventId) -> ShownCause {
        self.shown_if(id, |_| true)
    }

    fn shown_if(&self, id: &EventId, is_visible: impl Fn(&&EventId) -> bool) -> ShownCause {
        let (Known { parent, user, .. }, traceparent) = (self.known(), self.traceparent().map(Text::from));
        let text = |id: Option<&EventId>| id.filter(&is_visible).map(EventId::to_string);
        let root = text(Some(self.root(id)));
        ShownCause { parent: text(parent.as_ref()), root, user, traceparent }
    }
}

impl Event {
    pub fn poster(&self) -> Option<Text> {
        if let Source::User { user } = &self.source { Some(user.name().clone()) } else { None }
    }

    /// Whose post or write has begun its chain.
    pub fn user(&self) -> Option<&Text> {
        if let Source::User { user } = &self.source {
            Some(user.name())
        } else {
            self.cause.0.as_ref()?.user.as_ref()
        }
    }

    /// That of all which its run leads to.
    pub fn as_cause(&self) -> Cause {
        let Known { parent, root, traceparent, .. } = self.cause.known();
        Cause::of(Known {
            parent: Some(self.id.clone()),
            root: root.or(parent),
            user: self.user().cloned(),
            traceparent,
        })
    }

    /// A confined program learns only of the clients that post to it, and of no other space.
    pub fn cause_as_seen(&self, confined_in: Option<&Name>) -> ShownCause {
        let is_visible = |id: &&EventId| match (confined_in, id) {
            (None, _) => true,
            (Some(own), EventId::Local { space, .. }) => space == own,
            (Some(own), EventId::Effect { source, target, .. }) => source == own && target == own,
        };
        let shown = self.cause.shown_if(&self.id, is_visible);
        let user = self.poster().or(shown.user.filter(|_| confined_in.is_none()));
        let traceparent = self.trace_context(confined_in.is_some()).map(|(parent, _)| parent.into());
        ShownCause { user, traceparent, ..shown }
    }

    pub fn trace_context(&self, is_confined: bool) -> Option<TraceContext<'_>> {
        let is_visible = !is_confined || matches!(self.source, Source::User { .. });
        self.cause.trace_context().filter(|_| is_visible)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tracestate_is_kept_in_whole_entries_and_only_beside_a_traceparent() {
        let parent = "00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01";
        let long = format!("c={}", "x".repeat(510));
        for (headers, kept) in [
            (&["a=1 2, ,nothing", "b=\u{e9},b=2", &long][..], Some("a=1 2,b=2")),
            (&[&long, "a=1"], Some(&long)),
            (&[""], None),
        ] {
            assert_eq!(Cause::traced(parent).with_tracestate(headers).trace_context(), Some((parent, kept)));
        }
        assert_eq!(Cause::NONE.with_tracestate(&["a=1"]), Cause::NONE);
    }

    #[test]
    fn only_a_valid_traceparent_is_kept() {
        let good = "00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01";
        for header in [good.to_owned(), format!("cc{}-more", &good[2..])] {
            assert_eq!(Cause::traced(&header).known().traceparent.as_deref(), Some(good));
        }
        let no_span = good.replace("00f067aa0ba902b7", &"0".repeat(16));
        for header in [
            "",
            "é",
            &good[1..],
            &good.to_uppercase(),
            &format!("{good}-more"),
            &format!("ff{}", &good[2..]),
            &no_span,
        ] {
            assert_eq!(Cause::traced(header), Cause::NONE, "{header}");
        }
    }
}
