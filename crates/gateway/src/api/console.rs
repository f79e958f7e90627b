//! The console's files. They hold no data, so they need no token.
//!
//! Its TypeScript is embedded as written and stripped at the first request: the binary has oxc anyway,
//! and a build script would compile that a second time.

use std::path::Path;
use std::sync::LazyLock;

use hyper::StatusCode;
use hyper::header::{self, HeaderValue};
use oxc::allocator::Allocator;
use oxc::codegen::Codegen;
use oxc::parser::Parser;
use oxc::semantic::SemanticBuilder;
use oxc::span::SourceType;
use oxc::transformer::{TransformOptions, Transformer};
use tidewell_model::{ApiError, ErrorCode};

use super::Answer;
use crate::http::reply_of;

/// Only the node's own files and API. Trusted types without a policy make `innerHTML` and its kin throw.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
    connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
    require-trusted-types-for 'script'; trusted-types 'none'";

macro_rules! source {
    ($name:literal, $suffix:literal) => {
        include_str!(concat!("../../../../console/", $name, $suffix))
    };
}

macro_rules! scripts {
    ($($name:literal),*) => {
        [$((concat!("/", $name, ".js"), strip_types(source!($name, ".ts")))),*]
    };
}

static SCRIPTS: LazyLock<Vec<(&str, String)>> = LazyLock::new(|| {
    scripts!(
        "address",
        "all-failures",
        "api",
        "cluster",
        "documents",
        "dom",
        "events",
        "failures",
        "feeds",
        "focus",
        "graph",
        "json",
        "logs",
        "main",
        "metrics",
        "overview",
        "pager",
        "plot",
        "programs",
        "queries",
        "reach",
        "releases",
        "schedules",
        "spaces",
        "trace",
        "traffic",
        "troubles",
        "usage",
        "view",
        "watch"
    )
    .into()
});

/// `path` is what follows `/console`. The page's links are relative, since a proxy may serve it under any path.
pub fn file(path: &str) -> Answer {
    const PAGE: &str = source!("index", ".html");
    static PAGE_IN_FOLDER: LazyLock<String> = LazyLock::new(|| PAGE.replace("\"console/", "\""));
    let (media_type, content) = match path {
        "" => ("text/html; charset=utf-8", PAGE),
        "/" => ("text/html; charset=utf-8", PAGE_IN_FOLDER.as_str()),
        "/style.css" => ("text/css; charset=utf-8", source!("style", ".css")),
        "/icon.svg" => ("image/svg+xml", source!("icon", ".svg")),
        _ => match SCRIPTS.iter().find(|(script, _)| *script == path) {
            Some((_, code)) => ("text/javascript; charset=utf-8", code.as_str()),
            None => return Err(ApiError::new(ErrorCode::NotFound, "the console has no such file")),
        },
    };
    let mut reply = reply_of(StatusCode::OK, media_type, content.into());
    for (name, value) in [
        (header::CONTENT_SECURITY_POLICY, POLICY),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::REFERRER_POLICY, "no-referrer"),
        (header::CACHE_CONTROL, "no-cache"),
    ] {
        reply.headers_mut().insert(name, HeaderValue::from_static(value));
    }
    Ok(reply)
}

/// The sources are the repository's own, which tsc has checked.
fn strip_types(source: &str) -> String {
    let arena = Allocator::default();
    let mut program = Parser::new(&arena, source, SourceType::ts().with_module(true)).parse().program;
    let scoping =
        SemanticBuilder::new_compiler().with_enum_eval(true).build(&program).semantic.into_scoping();
    let transformer = Transformer::new(&arena, Path::new("console.ts"), &TransformOptions::default());
    transformer.build_with_scoping(scoping, &mut program);
    Codegen::new().build(&program).code
}
