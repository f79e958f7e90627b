//! Serves the project's page, and gives it tokens.
//!
//! Other sites that the developer has open must not get a token. The port is on loopback; only allowed
//! origins are sent CORS headers; and a request must be addressed to a loopback name, since a site
//! could make a name of its own resolve here.

use std::convert::Infallible;
use std::net::TcpListener;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use http_body_util::Full;
use hyper::body::{Bytes, Incoming};
use hyper::header::{ACCESS_CONTROL_ALLOW_ORIGIN, CACHE_CONTROL, CONTENT_TYPE, HOST, ORIGIN};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Request, Response, StatusCode, Uri};
use hyper_util::rt::TokioIo;
use serde::Serialize;
use serde_json::json;
use tidewell_gateway::{Claims, TokenKey};
use tidewell_model::{Json, Name};
use tokio::runtime::Runtime;
use tokio::sync::watch;

use super::assets::{self, Asset};
use crate::client::Client;
use crate::project::Project;
use crate::signing::{expiry, this_second};

const LOOPBACK_NAMES: [&str; 3] = ["localhost", "127.0.0.1", "[::1]"];
const PAGE_RIGHTS: &str = "read,write,post,query";
const ACCEPT_RETRY: Duration = Duration::from_millis(100);
const TOKEN_LIFETIME: Duration = Duration::from_secs(15 * 60);

type Refusal = (StatusCode, String);

pub fn own_origins(port: u16) -> [String; 2] {
    [format!("http://127.0.0.1:{port}"), format!("http://localhost:{port}")]
}

pub fn loopback_origin(text: &str) -> Result<String, &'static str> {
    let origin = text.trim_end_matches('/');
    let authority = origin.strip_prefix("http://").or_else(|| origin.strip_prefix("https://"));
    let is_allowed = authority.is_some_and(is_loopback);
    is_allowed
        .then(|| origin.into())
        .ok_or("expected an origin on this machine, such as http://localhost:5173")
}

fn is_loopback(authority: &str) -> bool {
    let is_port = |rest: &str| rest.strip_prefix(':').is_some_and(|port| port.parse::<u16>().is_ok());
    LOOPBACK_NAMES
        .iter()
        .filter_map(|name| authority.strip_prefix(name))
        .any(|it| it.is_empty() || is_port(it))
}

pub struct Page {
    site: Arc<Site>,
    _server: Runtime,
}

struct Site {
    origins: Vec<String>,
    nodes: Vec<String>,
    key: TokenKey,
    /// The space, and the folder of the page.
    project: watch::Sender<(Name, Option<PathBuf>)>,
    build: watch::Sender<Build>,
}

/// The outcome of the last deploy.
#[derive(Clone, Default, Serialize)]
struct Build {
    /// Random, so that a page also reloads when `tidewell dev` is started again.
    id: u32,
    problems: Vec<String>,
}

impl Page {
    pub fn serve(
        listener: TcpListener,
        origins: Vec<String>,
        nodes: Vec<String>,
        key: TokenKey,
        project: Project,
    ) -> Result<Self> {
        let project = watch::Sender::new((project.space, project.page));
        let site = Arc::new(Site { origins, nodes, key, project, build: watch::Sender::default() });
        let server = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        listener.set_nonblocking(true)?;
        let listener = server.block_on(async { tokio::net::TcpListener::from_std(listener) })?;
        server.spawn(accept(listener, site.clone()));
        Ok(Self { site, _server: server })
    }

    pub fn set_project(&self, project: Project) {
        self.site.project.send_replace((project.space, project.page));
    }

    /// Open pages reload, or show the problems.
    pub fn reload(&self, problems: Vec<String>) {
        self.site.build.send_replace(Build { id: rand::random(), problems });
    }
}

async fn accept(listener: tokio::net::TcpListener, site: Arc<Site>) {
    loop {
        let Ok((stream, _)) = listener.accept().await else {
            tokio::time::sleep(ACCEPT_RETRY).await;
            continue;
        };
        let site = site.clone();
        let service = service_fn(move |request| {
            let site = site.clone();
            // It reads files and runs the bundler.
            async move { Ok::<_, Infallible>(tokio::task::block_in_place(|| site.respond(&request))) }
        });
        tokio::spawn(http1::Builder::new().serve_connection(TokioIo::new(stream), service));
    }
}

impl Site {
    fn respond(&self, request: &Request<Incoming>) -> Response<Full<Bytes>> {
        let mut response = Response::builder().header(CACHE_CONTROL, "no-store");
        let answer = self.admit(request).and_then(|()| {
            if let Some((origin, headers)) = request.headers().get(ORIGIN).zip(response.headers_mut()) {
                headers.insert(ACCESS_CONTROL_ALLOW_ORIGIN, origin.clone());
            }
            self.answer(request.uri())
        });
        let (status, Asset { media_type, content }) = match answer {
            Ok(asset) => (StatusCode::OK, asset),
            Err((status, reason)) => (status, Asset { media_type: "text/plain", content: reason.into() }),
        };
        let response = response.status(status).header(CONTENT_TYPE, media_type);
        response.body(Full::new(content)).expect("the headers are valid")
    }

    fn admit(&self, request: &Request<Incoming>) -> Result<(), Refusal> {
        let headers = request.headers();
        if !headers.get(HOST).and_then(|host| host.to_str().ok()).is_some_and(is_loopback) {
            return Err((
                StatusCode::FORBIDDEN,
                "tidewell dev answers only as localhost or 127.0.0.1".into(),
            ));
        }
        if headers.get(ORIGIN).is_some_and(|origin| !self.origins.iter().any(|allowed| origin == allowed)) {
            return Err((StatusCode::FORBIDDEN, "give tidewell dev this origin with --allow-origin".into()));
        }
        Ok(())
    }

    fn answer(&self, uri: &Uri) -> Result<Asset, Refusal> {
        let (space, folder) = self.project.borrow().clone();
        let build = self.build.borrow().clone();
        let as_json = |json: Json| Asset { media_type: "application/json", content: json.into_bytes() };
        let missing = |reason: &str| (StatusCode::NOT_FOUND, reason.into());
        match uri.path() {
            "/session" => {
                let session = self.session(space, uri.query().unwrap_or_default());
                session.map(as_json).map_err(|error| (StatusCode::BAD_REQUEST, error.to_string()))
            }
            // Polled: a held request from each open tab would use up the browser's few connections.
            "/_tidewell/build" => Ok(as_json(Json::of(&build))),
            path => {
                let folder = folder.ok_or_else(|| missing("tidewell.json names no \"page\" folder"))?;
                assets::find(&folder, path, build.id)
                    .ok_or_else(|| missing("the page's folder has no such file"))
            }
        }
    }

    /// What an application's own server would answer, once it knows who the user is.
    fn session(&self, space: Name, query: &str) -> Result<Json> {
        let user = form_urlencoded::parse(query.as_bytes()).find(|(name, _)| name == "user");
        let user = user.map_or("developer".into(), |(_, user)| user);
        let rights = PAGE_RIGHTS.parse().expect("they are valid");
        let claims = Claims::user(space.clone(), &user, rights, expiry(TOKEN_LIFETIME)?);
        let admin = self.key.sign(&Claims::admin(expiry(TOKEN_LIFETIME)?));
        let tenant = Client::new(self.nodes.clone(), &admin)?.present_tenant(&space)?;
        let token =
            self.key.sign(&claims.map_err(anyhow::Error::msg)?.for_tenant(tenant).issued_at(this_second()?));
        Ok(Json::of(&json!({ "url": self.nodes, "space": space, "user": user, "token": token })))
    }
}
