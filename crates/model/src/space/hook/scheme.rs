//! How each provider signs. All use HMAC-SHA256, of a short prefix and the body's bytes.

use std::fmt;
use std::str::FromStr;

use base64::alphabet;
use base64::engine::{DecodePaddingMode, Engine, GeneralPurpose, GeneralPurposeConfig};
use ring::{digest, hmac};
use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq;

use super::Headers;
use crate::ids::excerpt;
use crate::limits::KEY_BYTES;
use crate::request::Secret;
use crate::{Text, UnixMs};

const BASE64: GeneralPurpose = GeneralPurpose::new(
    &alphabet::STANDARD,
    GeneralPurposeConfig::new().with_decode_padding_mode(DecodePaddingMode::Indifferent),
);

pub const STANDARD_HEADERS: [&str; 3] = ["webhook-id", "webhook-timestamp", "webhook-signature"];
/// The same scheme, under the names that it had first.
const SVIX: [&str; 3] = ["svix-id", "svix-timestamp", "svix-signature"];
const GITHUB: &str = "x-hub-signature-256";
const STRIPE: &str = "stripe-signature";
const SLACK: &str = "x-slack-signature";
const SLACK_TIME: &str = "x-slack-request-timestamp";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Scheme {
    Standard,
    Github,
    Stripe,
    Slack,
}

/// The headers that sign a body.
pub type Signature = Vec<(&'static str, String)>;

/// What a right signature vouches for.
#[derive(Debug, PartialEq, Eq)]
pub struct Verified {
    /// The same for each repeat of the delivery.
    pub key: Text,
    pub signed_at: Option<UnixMs>,
}

/// What a delivery's headers say. A part that the scheme does not sign is empty.
struct Claimed<'a> {
    id: &'a str,
    time: &'a str,
    signatures: Vec<&'a str>,
}

impl Scheme {
    pub const ALL: [Self; 4] = [Self::Standard, Self::Github, Self::Stripe, Self::Slack];

    /// The error says what is wrong with the secret.
    pub fn sign(
        self,
        secret: &Secret,
        id: &str,
        now: UnixMs,
        body: &[u8],
    ) -> Result<Signature, &'static str> {
        let time = (now / 1_000).to_string();
        let tag = self.tag(secret, id, &time, body)?;
        Ok(match self {
            Self::Standard => {
                STANDARD_HEADERS.into_iter().zip([id.into(), time, format!("v1,{tag}")]).collect()
            }
            Self::Github => vec![(GITHUB, format!("sha256={tag}"))],
            Self::Stripe => vec![(STRIPE, format!("t={time},v1={tag}"))],
            Self::Slack => vec![(SLACK, format!("v0={tag}")), (SLACK_TIME, time)],
        })
    }

    /// Whether the headers could pass [`Self::verify`] with some secret and body.
    pub fn is_claimed_by(self, headers: &Headers) -> bool {
        self.claimed(headers).is_some_and(|it| !it.signatures.is_empty())
    }

    /// One right signature among several will do, as providers send while a secret is being replaced.
    pub fn verify(self, secret: &Secret, headers: &Headers, body: &[u8]) -> Option<Verified> {
        let Claimed { id, time, signatures } = self.claimed(headers)?;
        let tag = self.tag(secret, id, time, body).ok()?;
        signatures.iter().find(|it| it.as_bytes().ct_eq(tag.as_bytes()).into())?;
        let signed_at = match self {
            Self::Github => None,
            _ => Some(time.parse::<u64>().ok()?.saturating_mul(1_000)),
        };
        let id = match self {
            Self::Standard => Some(id.into()),
            Self::Stripe => object(body).map(|StripeEvent { id }| id),
            Self::Github | Self::Slack => None,
        };
        let hash = |bytes: &[u8]| hex::encode(digest::digest(&digest::SHA256, bytes)).into();
        let key = match id.filter(|id| !id.is_empty()) {
            Some(id) if id.len() > KEY_BYTES => hash(id.as_bytes()),
            id => id.unwrap_or_else(|| hash(body)),
        };
        Some(Verified { key, signed_at })
    }

    /// What a provider wants to hear back before it uses a URL. That is no event.
    pub fn challenge_in(self, body: &[u8]) -> Option<Text> {
        #[derive(Deserialize)]
        struct Check {
            r#type: Text,
            challenge: Text,
        }
        let check: Check = (self == Self::Slack).then(|| object(body))??;
        (check.r#type == "url_verification").then_some(check.challenge)
    }

    fn claimed(self, headers: &Headers) -> Option<Claimed<'_>> {
        fn items<'a>(list: &'a str, separator: char, label: &str) -> Vec<&'a str> {
            list.split(separator)
                .filter_map(|item| item.trim_matches([' ', ',']).strip_prefix(label))
                .collect()
        }
        let get = |name: &str| headers.get(name).map(String::as_str);
        let (id, time, signatures) = match self {
            Self::Standard => [STANDARD_HEADERS, SVIX]
                .into_iter()
                .find_map(|[id, time, list]| Some((get(id)?, get(time)?, items(get(list)?, ' ', "v1,"))))?,
            Self::Github => ("", "", items(get(GITHUB)?, ',', "sha256=")),
            Self::Stripe => ("", *items(get(STRIPE)?, ',', "t=").first()?, items(get(STRIPE)?, ',', "v1=")),
            Self::Slack => ("", get(SLACK_TIME)?, items(get(SLACK)?, ',', "v0=")),
        };
        Some(Claimed { id, time, signatures })
    }

    /// The signature, as the scheme spells it.
    fn tag(self, Secret(secret): &Secret, id: &str, time: &str, body: &[u8]) -> Result<String, &'static str> {
        let key = match self {
            Self::Standard => BASE64.decode(secret.strip_prefix("whsec_").unwrap_or(secret)).map_err(
                |_| "must be Base64, with or without `whsec_` in front, as Standard Webhooks says",
            )?,
            _ => secret.as_bytes().into(),
        };
        if key.is_empty() {
            return Err("is empty, so anyone could sign with it");
        }
        let prefix: &[&str] = match self {
            Self::Standard => &[id, ".", time, "."],
            Self::Github => &[],
            Self::Stripe => &[time, "."],
            Self::Slack => &["v0:", time, ":"],
        };
        let mut signer = hmac::Context::with_key(&hmac::Key::new(hmac::HMAC_SHA256, &key));
        prefix.iter().map(|part| part.as_bytes()).chain([body]).for_each(|part| signer.update(part));
        Ok(if self == Self::Standard { BASE64.encode(signer.sign()) } else { hex::encode(signer.sign()) })
    }
}

#[derive(Deserialize)]
struct StripeEvent {
    id: Text,
}

/// serde would also take an array for a struct.
fn object<'a, T: Deserialize<'a>>(body: &'a [u8]) -> Option<T> {
    body.trim_ascii_start().starts_with(b"{").then(|| serde_json::from_slice(body).ok())?
}

impl fmt::Display for Scheme {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

impl FromStr for Scheme {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        Self::ALL.into_iter().find(|scheme| scheme.to_string() == text).ok_or_else(|| {
            format!(
                "{:?} is no scheme; there are {}",
                excerpt(text),
                Self::ALL.map(|it| it.to_string()).join(", ")
            )
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// From the providers' own documentation: the scheme, the secret, the time, the body and its signature.
    const EXAMPLES: [(Scheme, &str, u64, &str, &str); 3] = [
        (
            Scheme::Standard,
            "whsec_MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw",
            1_614_265_330,
            r#"{"test": 2432232314}"#,
            "v1,g0hM9SsE+OTPJTGt/tmIKtSyZlE3uFJELVlNIOLJ1OE=",
        ),
        (
            Scheme::Github,
            "It's a Secret to Everybody",
            0,
            "Hello, World!",
            "sha256=757107ea0eb2509fc211221cce984b8a37570b6d7586c22c46f4379c8b043e17",
        ),
        (
            Scheme::Slack,
            "8f742231b10e8888abcd99yyyzzz85a5",
            1_531_420_618,
            "token=xyzz0WbapA4vBCDEFasx0q6G&team_id=T1DC2JH3J&team_domain=testteamnow&channel_id=G8PSS9T3V&\
             channel_name=foobar&user_id=U2CERLKJA&user_name=roadrunner&command=%2Fwebhook-collect&text=&\
             response_url=https%3A%2F%2Fhooks.slack.com%2Fcommands%2FT1DC2JH3J%2F397700885554%2F\
             96rGlfmibIGlgcZRskXaIFfN&trigger_id=398738663015.47445629121.803a0bc887a14d10d2c447fce8b6703c",
            "v0=a2114d57b48eac39b9ad189dd8316235a7b4a8d21a10bd27519666489c69b503",
        ),
    ];

    #[test]
    fn the_providers_examples_come_out_the_same() {
        for (scheme, secret, time, body, signature) in EXAMPLES {
            let id = "msg_p5jXN8AQM9LWM0D4loKWxJek";
            let headers = scheme.sign(&Secret(secret.into()), id, time * 1_000, body.as_bytes()).unwrap();
            assert!(headers.iter().any(|(_, it)| it == signature), "{headers:?}");
        }
    }

    #[test]
    fn no_part_of_a_signed_header_can_be_changed_or_left_out() {
        let secret = Secret("c2VjcmV0".into());
        for scheme in Scheme::ALL {
            let signature = scheme.sign(&secret, "id", 77_000, b"body").unwrap();
            let headers = Headers::from_iter(signature.into_iter().map(|(name, value)| (name.into(), value)));
            assert!(scheme.verify(&secret, &headers, b"body").is_some());
            assert_eq!(scheme.verify(&secret, &headers, b"body\n"), None);
            assert!(scheme.sign(&Secret(String::new()), "id", 0, b"").is_err());
            for (name, value) in &headers {
                let cuts = (0..value.len()).map(|at| (&value[..at], &value[at + 1..]));
                for changed in cuts.flat_map(|(start, end)| [start.into(), format!("{start}#{end}")]) {
                    let mut headers = headers.clone();
                    headers.insert(name.clone(), changed);
                    assert_eq!(scheme.verify(&secret, &headers, b"body"), None, "{headers:?}");
                }
            }
        }
    }
}
