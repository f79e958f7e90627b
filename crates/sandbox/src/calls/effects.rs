//! Sends, cancellations and HTTP requests.

use base64::engine::{DecodePaddingMode, GeneralPurpose, GeneralPurposeConfig};
use base64::{Engine, alphabet};
use bytes::Bytes;
use tidewell_model::bounds::Access;
use tidewell_model::event::ReplyTo;
use tidewell_model::hook::STANDARD_HEADERS;
use tidewell_model::hops::Hops;
use tidewell_model::ids::excerpt;
use tidewell_model::limits::{
    PAYLOAD_BYTES, REQUEST_ATTEMPT_MS, REQUEST_HEAD_BYTES, REQUEST_TIMEOUT_MS, RUN_EFFECTS,
};
use tidewell_model::outbox::{Effect, HttpRequest, Letter, MaybeSecret};
use tidewell_model::program::space_and_tenant;
use tidewell_model::{EventErrorCode, Json, Millis, Name, Tenant, Text};

use super::{Refusal, Run, short_text, within};
use crate::abi::Tag;
use crate::value::{Arguments, Bound, Views};

/// Those that decide where a request goes, where it ends, and which effect it is.
const RESERVED_HEADERS: [&str; 6] =
    ["host", "content-length", "transfer-encoding", "connection", "upgrade", "idempotency-key"];

impl Run {
    pub(super) fn send(&mut self, args: &mut Arguments<'_>) -> Result<(), Refusal> {
        let hops = self.job.event("ctx.send")?.hops;
        let (target, tenant, program, stream) = self.address(&args.string("an address")?)?;
        let payload = args
            .json(Bound { what: &"the payload", max_bytes: PAYLOAD_BYTES }, &self.views)?
            .unwrap_or(Json::NULL);
        let delay_ms =
            args.optional(|args| args.amount("`delayMs`"))?.map_or(0, |delay| delay.ceil() as Millis);
        let key = args.optional(|args| short_text(args, "`key`"))?;
        let reply_to = self.reply_to(args)?;
        if delay_ms == 0 {
            check_next_hop(hops)?;
        }
        let names = target.len() + program.len() + stream.len() + key.as_ref().map_or(0, Text::len);
        let bytes = names + payload.byte_len() + context_bytes(&reply_to);
        let letter = Letter { tenant, program, stream, payload, reply_to };
        self.add_effect(Effect::Send { target, letter, delay_ms, key }, bytes)
    }

    pub(super) fn cancel(&mut self, args: &mut Arguments<'_>) -> Result<(), Refusal> {
        self.job.event("ctx.cancel")?;
        let key = short_text(args, "the key of ctx.cancel")?;
        let bytes = key.len();
        self.add_effect(Effect::Cancel { key }, bytes)
    }

    pub(super) fn request(&mut self, args: &mut Arguments<'_>) -> Result<(), Refusal> {
        let hops = self.job.event("ctx.request")?.hops;
        let mut head = Head::default();
        let url = head.url(args)?;
        let method = args.optional(|args| head.token(args, "`method`"))?;
        let mut headers = args.array("`headers`", |args| head.header(args))?;
        let text = args.optional(|args| body(args, &mut headers, &self.views))?;
        let body = match (text, args.optional(body_in_base64)?) {
            (Some(_), Some(_)) => {
                return Err(Refusal::Misuse("give `body` or `bodyBase64`, not both".into()));
            }
            (text, bytes) => text.map(Bytes::from).or(bytes),
        };
        let timeout = args.optional(timeout)?.unwrap_or(REQUEST_TIMEOUT_MS);
        let sign = args.optional(|args| head.signer(args))?;
        let is_signers = |name: &Text| STANDARD_HEADERS.iter().any(|it| name.eq_ignore_ascii_case(it));
        if let Some((name, _)) = headers.iter().find(|(name, _)| sign.is_some() && is_signers(name)) {
            return Err(Refusal::Misuse(format!("with `sign`, the header {name} is set by the system")));
        }
        let (policy, reply_to) = (self.policy(args)?, self.reply_to(args)?);
        if reply_to.is_some() {
            check_next_hop(hops)?;
        } else if policy.as_ref().is_some_and(|policy| policy.stream_to.is_some()) {
            return Err(Refusal::Misuse(
                "`streamTo` needs a `replyTo`, which hears how the answer ends".into(),
            ));
        }
        let default_method = if body.is_some() { "POST" } else { "GET" };
        let method = method.map_or(default_method.into(), |method| method.to_ascii_uppercase().into());
        let names =
            policy.iter().flat_map(|it| it.key.iter().chain(it.limit.as_ref().map(|limit| &limit.name)));
        head.bytes += names.map(Text::len).sum::<usize>();
        let bytes = head.bytes + body.as_ref().map_or(0, Bytes::len) + context_bytes(&reply_to);
        let is_confined = self.job.bounds.can.is_some();
        self.add_effect(
            Effect::Request(Box::new(HttpRequest {
                url,
                method,
                headers,
                body,
                reply_to,
                timeout,
                is_confined,
                sign,
                policy,
            })),
            bytes,
        )
    }

    fn address(&self, address: &str) -> Result<(Name, Option<Tenant>, Name, Name), Refusal> {
        let mut parts = address.rsplitn(3, '/');
        let (Some(stream), Some(program)) = (parts.next(), parts.next()) else {
            let shown = excerpt(address);
            return Err(Refusal::Misuse(format!(
                "the address {shown:?} must be \"program/stream\" or \"space/program/stream\""
            )));
        };
        let (space, tenant) =
            parts.next().map_or_else(|| Ok((self.job.space.clone(), None)), space_and_tenant)?;
        Ok((space, tenant, Name::new(program)?, Name::new(stream)?))
    }

    fn reply_to(&self, args: &mut Arguments<'_>) -> Result<Option<ReplyTo>, Refusal> {
        let Some(stream) = args.optional(|args| self.own_stream(args, "`replyTo`"))? else { return Ok(None) };
        let context = args.json(Bound { what: &"`context`", max_bytes: PAYLOAD_BYTES }, &self.views)?;
        Ok(Some(ReplyTo { stream, context }))
    }

    pub(super) fn own_stream(&self, args: &mut Arguments<'_>, what: &str) -> Result<Name, Refusal> {
        let name = args.string(what)?;
        self.job.code.manifest.streams.iter().find(|stream| stream.as_str() == name).cloned().ok_or_else(
            || {
                Refusal::Misuse(format!(
                    "{what} must name a stream of this program, not {:?}",
                    excerpt(&name)
                ))
            },
        )
    }

    fn add_effect(&mut self, effect: Effect, bytes: usize) -> Result<(), Refusal> {
        self.job.permit(Access::of(&effect))?;
        self.effects.push(effect);
        within(self.effects.len(), RUN_EFFECTS, "effects")?;
        self.add_output(bytes)
    }
}

fn check_next_hop(hops: Hops) -> Result<(), Refusal> {
    let excess = hops.through_send().excess(false);
    excess.map_or(Ok(()), |message| Err(Refusal::fail(EventErrorCode::LimitExceeded, message)))
}

fn context_bytes(reply_to: &Option<ReplyTo>) -> usize {
    reply_to.iter().flat_map(|reply_to| &reply_to.context).map(Json::byte_len).sum()
}

/// A string is sent as it is, and any other value as JSON.
fn body(
    args: &mut Arguments<'_>,
    headers: &mut Vec<(Text, MaybeSecret)>,
    views: &Views,
) -> Result<String, Refusal> {
    if args.is_string() {
        let text = args.string("`body`")?;
        within(text.len(), PAYLOAD_BYTES, "bytes in the body of a request")?;
        return Ok(text.into_owned());
    }
    if !headers.iter().any(|(name, _)| name.eq_ignore_ascii_case("content-type")) {
        headers.push(("content-type".into(), MaybeSecret::Plain("application/json".into())));
    }
    Ok(args
        .json(Bound { what: &"`body`", max_bytes: PAYLOAD_BYTES }, views)?
        .unwrap_or(Json::NULL)
        .to_string())
}

/// It takes what `atob` does.
fn body_in_base64(args: &mut Arguments<'_>) -> Result<Bytes, Refusal> {
    const LENIENT: GeneralPurposeConfig = GeneralPurposeConfig::new()
        .with_decode_padding_mode(DecodePaddingMode::Indifferent)
        .with_decode_allow_trailing_bits(true);
    let digits: String = args.string("`bodyBase64`")?.split_ascii_whitespace().collect();
    let bytes = GeneralPurpose::new(&alphabet::STANDARD, LENIENT).decode(&digits).map_err(|error| {
        Refusal::Misuse(format!("`bodyBase64` must be Base64, which {:?} is not: {error}", excerpt(&digits)))
    })?;
    within(bytes.len(), PAYLOAD_BYTES, "bytes in the body of a request")?;
    Ok(bytes.into())
}

fn timeout(args: &mut Arguments<'_>) -> Result<Millis, Refusal> {
    let timeout = args.amount("`timeoutMs`").ok().map(|timeout| timeout.ceil() as Millis);
    timeout.filter(|timeout| (1..=REQUEST_ATTEMPT_MS).contains(timeout)).ok_or_else(|| {
        Refusal::Misuse(format!("`timeoutMs` must be a number from 1 to {REQUEST_ATTEMPT_MS}"))
    })
}

/// Reads the parts of a request's head, which must stay the text that they are, and counts their bytes.
#[derive(Default)]
struct Head {
    bytes: usize,
}

impl Head {
    fn url(&mut self, args: &mut Arguments<'_>) -> Result<MaybeSecret, Refusal> {
        match self.maybe_secret(args, "the URL")? {
            MaybeSecret::Plain(url) if !url.starts_with("https://") && !url.starts_with("http://") => Err(
                Refusal::Misuse(format!("the URL {:?} must start with https:// or http://", excerpt(&url))),
            ),
            url => Ok(url),
        }
    }

    fn header(&mut self, args: &mut Arguments<'_>) -> Result<(Text, MaybeSecret), Refusal> {
        let name = self.token(args, "a header's name")?;
        if RESERVED_HEADERS.iter().any(|reserved| name.eq_ignore_ascii_case(reserved)) {
            return Err(Refusal::Misuse(format!("the header {name} is set by the system")));
        }
        Ok((name.into(), self.maybe_secret(args, "a header's value")?))
    }

    fn signer(&mut self, args: &mut Arguments<'_>) -> Result<Name, Refusal> {
        self.secret(args)?.ok_or_else(|| Refusal::Misuse("`sign` must be a `ctx.secret(name)`".into()))
    }

    fn token(&mut self, args: &mut Arguments<'_>, what: &str) -> Result<String, Refusal> {
        let token = self.text(args, what)?;
        if token.is_empty()
            || !token.chars().all(|it| it.is_ascii_alphanumeric() || "!#$%&'*+-.^_`|~".contains(it))
        {
            return Err(Refusal::Misuse(format!("{:?} is not valid as {what}", excerpt(&token))));
        }
        Ok(token)
    }

    fn maybe_secret(&mut self, args: &mut Arguments<'_>, what: &str) -> Result<MaybeSecret, Refusal> {
        match self.secret(args)? {
            Some(name) => Ok(MaybeSecret::Secret(name)),
            None => self.text(args, what).map(MaybeSecret::Plain),
        }
    }

    fn secret(&mut self, args: &mut Arguments<'_>) -> Result<Option<Name>, Refusal> {
        if !args.skip(Tag::Array) {
            return Ok(None);
        }
        let name = Name::new(&self.text(args, "the name of a secret")?)?;
        args.skip(Tag::End);
        Ok(Some(name))
    }

    fn text(&mut self, args: &mut Arguments<'_>, what: &str) -> Result<String, Refusal> {
        let text = args.string(what)?;
        // With what separates it from the next, so that empty ones count too.
        self.bytes += text.len() + 2;
        within(self.bytes, REQUEST_HEAD_BYTES, "bytes in the URL and headers of a request")?;
        if text.contains(|it: char| it.is_ascii_control() && it != '\t') {
            return Err(Refusal::Misuse(format!("{what} must not hold a control character")));
        }
        Ok(text.into_owned())
    }
}
