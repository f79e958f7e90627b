//! A client's token, which can be replaced while requests read it without a lock.

use std::sync::OnceLock;

use anyhow::{Context, Result};
use hyper::header::HeaderValue;

pub(super) struct Token {
    pub text: String,
    pub authorization: HeaderValue,
    next: OnceLock<Box<Token>>,
}

impl Token {
    pub fn new(text: &str) -> Result<Self> {
        let authorization = format!("Bearer {text}").parse().context("the token is not valid in a header")?;
        Ok(Self { text: text.into(), authorization, next: OnceLock::new() })
    }

    pub fn latest(&self) -> &Self {
        self.next.get().map_or(self, |next| next.latest())
    }

    pub fn replace(&self, next: Self) {
        self.latest().next.get_or_init(|| next.into());
    }
}
