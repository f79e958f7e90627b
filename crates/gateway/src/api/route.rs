//! Which request a method and a path stand for.

use hyper::Method;
use smallvec::SmallVec;
use tidewell_model::bulk::Remedy;
use tidewell_model::ids::excerpt;
use tidewell_model::{ApiError, ErrorCode};

/// Parts of the path are still percent-encoded, and unchecked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Route<'a> {
    Health,
    Readiness,
    Metrics,
    Traffic,
    /// What follows `/console`.
    Console(&'a str),
    Cluster,
    ClusterHistory,
    Found,
    Retire(&'a str),
    Recover,
    Resume,
    GiveUp,
    Finalize,
    Issuers,
    AddIssuer,
    RemoveIssuer,
    Cut,
    BackupRows,
    BackupRenewal,
    MarkedCut,
    BackupEntries,
    BackupSaved,
    Occupancy,
    BeginRestore,
    Restore,
    RestoreSettings,
    Prefixes,
    Releases,
    Release,
    RollBack,
    EndReleases,
    PutPrefixSecret(&'a str),
    DeletePrefixSecret(&'a str),
    UploadPart(&'a str),
    InjectFault,
    ClearFaults,
    Connect,
    Watches,
    Spaces,
    AllUsage,
    ChangeFeeds,
    PutChangeFeed(&'a str),
    RemoveChangeFeed(&'a str),
    Changes(&'a str),
    Watch(&'a str),
    /// The space, the program and the stream.
    Hook([&'a str; 3]),
    Space(&'a str, SpaceRoute<'a>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SpaceRoute<'a> {
    Status,
    Post {
        program: &'a str,
        stream: &'a str,
    },
    PostAll,
    Query {
        program: &'a str,
        name: &'a str,
    },
    FindPost,
    Event(&'a str),
    Trace(&'a str),
    Programs,
    Program(&'a str),
    Deploy(&'a str),
    DeployAll,
    RemoveProgram(&'a str),
    Upgrade,
    Graph,
    Failures,
    RetryFailure(&'a str),
    DismissFailure(&'a str),
    ClearFailures(Remedy),
    Logs,
    Usage,
    Queue,
    Timers,
    Schedules,
    CancelTimer(&'a str),
    Requests,
    CancelRequest(&'a str),
    DeleteSpace,
    PutSecret(&'a str),
    DeleteSecret(&'a str),
    List,
    /// Without an id, these three have it in the query.
    Get(Option<&'a str>),
    Put(Option<&'a str>),
    Delete(Option<&'a str>),
    Read,
    Commit,
    Triggers,
}

impl<'a> Route<'a> {
    /// hyper leaves out the body of an answer to `HEAD`.
    pub fn find(method: &Method, path: &'a str) -> Option<Self> {
        let method = if method == Method::HEAD { "GET" } else { method.as_str() };
        if let Some(rest) = path.strip_prefix("/v1/spaces/") {
            let (space, rest) = match rest.split_once('/') {
                // What a client makes of `docs/..`, which must not reach the space itself.
                Some((_, "")) => return None,
                parts => parts.unwrap_or((rest, "")),
            };
            if matches!((method, rest), ("GET" | "POST", "watch")) {
                return Some(Self::Watch(space));
            }
            if let Some((program, stream)) = rest.strip_prefix("hooks/").and_then(|it| it.split_once('/')) {
                return (method == "POST" && !stream.contains('/'))
                    .then_some(Self::Hook([space, program, stream]));
            }
            return SpaceRoute::find(method, rest).map(|route| Self::Space(space, route));
        }
        if let Some(name) = path.strip_prefix("/v1/cluster/nodes/") {
            return (method == "DELETE").then_some(Self::Retire(name));
        }
        if let Some(rest) = path.strip_prefix("/v1/feeds/") {
            return match (method, rest.split_once('/')) {
                ("PUT", None) => Some(Self::PutChangeFeed(rest)),
                ("DELETE", None) => Some(Self::RemoveChangeFeed(rest)),
                ("GET" | "POST", Some((name, "changes"))) => Some(Self::Changes(name)),
                _ => None,
            };
        }
        if let Some(name) = path.strip_prefix("/v1/secrets/") {
            return match method {
                "PUT" => Some(Self::PutPrefixSecret(name)),
                "DELETE" => Some(Self::DeletePrefixSecret(name)),
                _ => None,
            };
        }
        if let Some(hash) = path.strip_prefix("/v1/uploads/") {
            return (method == "PUT").then_some(Self::UploadPart(hash));
        }
        if let Some(file) = path.strip_prefix("/console").filter(|file| file.starts_with('/')) {
            return (method == "GET").then_some(Self::Console(file));
        }
        Some(match (method, path) {
            ("GET", "/console") => Self::Console(""),
            ("GET" | "HEAD" | "OPTIONS", "/healthz") => Self::Health,
            ("GET" | "HEAD" | "OPTIONS", "/readyz") => Self::Readiness,
            ("GET", "/metrics") => Self::Metrics,
            ("GET", "/v1/cluster/traffic") => Self::Traffic,
            ("GET", "/v1/cluster") => Self::Cluster,
            ("GET", "/v1/cluster/history") => Self::ClusterHistory,
            ("POST", "/v1/cluster/init") => Self::Found,
            ("POST", "/v1/cluster/recover") => Self::Recover,
            ("POST", "/v1/cluster/resume") => Self::Resume,
            ("POST", "/v1/cluster/give-up") => Self::GiveUp,
            ("POST", "/v1/cluster/finalize") => Self::Finalize,
            ("GET", "/v1/issuers") => Self::Issuers,
            ("PUT", "/v1/issuers") => Self::AddIssuer,
            ("DELETE", "/v1/issuers") => Self::RemoveIssuer,
            ("POST", "/v1/backup") => Self::Cut,
            ("POST", "/v1/backup/rows") => Self::BackupRows,
            ("POST", "/v1/backup/renew") => Self::BackupRenewal,
            ("POST", "/v1/backup/follow") => Self::MarkedCut,
            ("POST", "/v1/backup/entries") => Self::BackupEntries,
            ("POST", "/v1/backup/saved") => Self::BackupSaved,
            ("GET", "/v1/restore") => Self::Occupancy,
            ("POST", "/v1/restore/begin") => Self::BeginRestore,
            ("POST", "/v1/restore") => Self::Restore,
            ("POST", "/v1/restore/settings") => Self::RestoreSettings,
            ("GET", "/v1/prefixes") => Self::Prefixes,
            ("GET", "/v1/releases") => Self::Releases,
            ("POST", "/v1/releases") => Self::Release,
            ("DELETE", "/v1/releases") => Self::EndReleases,
            ("POST", "/v1/releases/rollback") => Self::RollBack,
            ("GET", "/v1/spaces") => Self::Spaces,
            ("GET", "/v1/feeds") => Self::ChangeFeeds,
            ("GET", "/v1/usage") => Self::AllUsage,
            ("GET", "/v1/connect") => Self::Connect,
            ("POST", "/v1/watch") => Self::Watches,
            ("POST", "/v1/faults") => Self::InjectFault,
            ("DELETE", "/v1/faults") => Self::ClearFaults,
            _ => return None,
        })
    }

    pub fn space(self) -> Option<&'a str> {
        if let Self::Space(space, _) = self { Some(space) } else { None }
    }

    /// Its label in the metrics.
    pub fn label(self) -> &'static str {
        match self {
            Self::Health | Self::Readiness => "health",
            Self::Metrics | Self::Traffic => "metrics",
            Self::Console(_) => "console",
            Self::Cluster
            | Self::ClusterHistory
            | Self::Found
            | Self::Retire(_)
            | Self::Recover
            | Self::Resume
            | Self::GiveUp
            | Self::Finalize => "cluster",
            Self::Issuers | Self::AddIssuer | Self::RemoveIssuer => "cluster",
            Self::InjectFault | Self::ClearFaults => "faults",
            Self::Cut
            | Self::BackupRows
            | Self::BackupRenewal
            | Self::MarkedCut
            | Self::BackupEntries
            | Self::BackupSaved
            | Self::Occupancy
            | Self::BeginRestore
            | Self::RestoreSettings
            | Self::Restore => "backup",
            Self::Prefixes | Self::Releases | Self::Release | Self::RollBack | Self::EndReleases => {
                "releases"
            }
            Self::PutPrefixSecret(_) | Self::DeletePrefixSecret(_) => "secrets",
            Self::UploadPart(_) => "upload",
            Self::Connect => "connect",
            Self::Spaces => "spaces",
            Self::ChangeFeeds | Self::PutChangeFeed(_) | Self::RemoveChangeFeed(_) => "feeds",
            Self::Changes(_) => "changes",
            Self::AllUsage => "usage",
            Self::Watch(_) | Self::Watches => "watch",
            Self::Hook(_) => "hook",
            Self::Space(_, route) => route.label(),
        }
    }

    /// Whether `If-Match` and `If-None-Match` have a meaning for a write.
    pub fn takes_conditions(self) -> bool {
        use SpaceRoute::*;
        matches!(
            self,
            Self::Space(
                _,
                Put(_) | Delete(_) | Deploy(_) | RemoveProgram(_) | PutSecret(_) | DeleteSecret(_)
            )
        )
    }

    /// The admin founds and recovers a cluster with these, and learns what to recover, when no other clock may be there to ask.
    pub fn must_work_alone(self) -> bool {
        use Route::*;
        matches!(self, Cluster | Found | GiveUp | Resume | Recover | Retire(_))
    }

    pub fn needs_a_witness(self) -> bool {
        !self.must_work_alone() && !matches!(self, Route::Health | Route::Readiness | Route::Console(_))
    }

    /// Those that do check their parameters themselves.
    pub fn takes_query(self) -> bool {
        use SpaceRoute::*;
        matches!(
            self,
            Self::Spaces
                | Self::Traffic
                | Self::ClusterHistory
                | Self::AllUsage
                | Self::Issuers
                | Self::RemoveIssuer
                | Self::Changes(_)
                | Self::Releases
                | Self::EndReleases
                | Self::PutPrefixSecret(_)
                | Self::DeletePrefixSecret(_)
                | Self::UploadPart(_)
                | Self::Space(
                    _,
                    Post { .. }
                        | DeleteSpace
                        | DismissFailure(_)
                        | Timers
                        | Schedules
                        | Requests
                        | FindPost
                        | Event(_)
                        | Programs
                        | Graph
                        | Failures
                        | RetryFailure(_)
                        | ClearFailures(_)
                        | Logs
                        | Usage
                        | List
                        | Get(None)
                        | Put(None)
                        | Delete(None)
                )
        )
    }
}

impl<'a> SpaceRoute<'a> {
    fn find(method: &str, path: &'a str) -> Option<Self> {
        let id = path.strip_prefix("docs/");
        if id.is_some() || path == "doc" {
            return match method {
                "GET" => Some(Self::Get(id)),
                "PUT" => Some(Self::Put(id)),
                "DELETE" => Some(Self::Delete(id)),
                _ => None,
            };
        }
        let parts: SmallVec<[&str; 5]> = path.splitn(5, '/').collect();
        Some(match (method, parts.as_slice()) {
            ("POST", &["programs", program, "streams", stream]) => Self::Post { program, stream },
            ("POST", &["programs", program, "queries", name]) => Self::Query { program, name },
            ("GET", [""]) => Self::Status,
            ("DELETE", [""]) => Self::DeleteSpace,
            ("POST", ["events"]) => Self::PostAll,
            ("GET", ["events"]) => Self::FindPost,
            ("GET", ["events", id]) => Self::Event(id),
            ("GET", ["events", id, "trace"]) => Self::Trace(id),
            ("GET", ["programs"]) => Self::Programs,
            ("PUT", ["programs"]) => Self::DeployAll,
            ("GET", ["programs", name]) => Self::Program(name),
            ("PUT", ["programs", name]) => Self::Deploy(name),
            ("DELETE", ["programs", name]) => Self::RemoveProgram(name),
            ("POST", ["upgrade"]) => Self::Upgrade,
            ("GET", ["graph"]) => Self::Graph,
            ("GET", ["failures"]) => Self::Failures,
            ("POST", ["failures", id, "retry"]) => Self::RetryFailure(id),
            ("DELETE", ["failures", id]) => Self::DismissFailure(id),
            ("POST", ["failures", "retry"]) => Self::ClearFailures(Remedy::Retry),
            ("POST", ["failures", "dismiss"]) => Self::ClearFailures(Remedy::Dismiss),
            ("GET", ["logs"]) => Self::Logs,
            ("GET", ["usage"]) => Self::Usage,
            ("GET", ["queue"]) => Self::Queue,
            ("GET", ["timers"]) => Self::Timers,
            ("GET", ["schedules"]) => Self::Schedules,
            ("DELETE", ["timers", id]) => Self::CancelTimer(id),
            ("GET", ["requests"]) => Self::Requests,
            ("DELETE", ["requests", id]) => Self::CancelRequest(id),
            ("PUT", ["secrets", name]) => Self::PutSecret(name),
            ("DELETE", ["secrets", name]) => Self::DeleteSecret(name),
            ("GET", ["docs"]) => Self::List,
            ("POST", ["read"]) => Self::Read,
            ("POST", ["commit"]) => Self::Commit,
            ("POST", ["triggers"]) => Self::Triggers,
            _ => return None,
        })
    }

    fn label(self) -> &'static str {
        match self {
            Self::Status | Self::Queue => "status",
            Self::Timers | Self::CancelTimer(_) | Self::Requests | Self::CancelRequest(_) => "pending",
            Self::Schedules => "pending",
            Self::DeleteSpace => "spaces",
            Self::PutSecret(_) | Self::DeleteSecret(_) => "secrets",
            Self::Post { .. } => crate::metrics::POST,
            Self::PostAll => "batch",
            Self::Query { .. } => "read",
            Self::FindPost | Self::Event(_) => "event",
            Self::Trace(_) => "trace",
            Self::Programs | Self::Program(_) | Self::Graph => "programs",
            Self::Deploy(_) | Self::DeployAll | Self::RemoveProgram(_) | Self::Upgrade => "deploy",
            Self::Failures | Self::RetryFailure(_) | Self::DismissFailure(_) | Self::ClearFailures(_) => {
                "failures"
            }
            Self::Logs => "logs",
            Self::Usage => "usage",
            Self::List => "list",
            Self::Get(_) | Self::Read | Self::Triggers => "read",
            Self::Put(_) | Self::Delete(_) | Self::Commit => "write",
        }
    }
}

/// Why a request has no route, and the methods that its path does take.
pub fn no_route(path: &str) -> (ApiError, String) {
    let methods = [Method::GET, Method::PUT, Method::POST, Method::DELETE];
    let taken = methods.iter().filter(|method| Route::find(method, path).is_some());
    let allowed = taken.map(Method::as_str).collect::<Vec<_>>().join(", ");
    let path = excerpt(path);
    let error = match allowed.is_empty() {
        true => ApiError::new(ErrorCode::NotFound, format!("the API has no path {path:?}")),
        false => ApiError::new(ErrorCode::MethodNotAllowed, format!("{path:?} takes only {allowed}")),
    };
    (error, allowed)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use yaml_rust2::YamlLoader;

    use super::*;

    #[test]
    fn the_openapi_description_suits_generators_of_clients() {
        let text = include_str!("../../../../docs/openapi.yaml");
        // OpenAPI Generator reads no file with more aliases, and gives an integer without a format 32 bits.
        assert!(text.matches(" *").count() <= 50);
        for line in text.lines().filter(|line| line.contains("type: ")) {
            assert_eq!(line.matches("integer").count(), line.matches("format: int64").count(), "{line}");
        }
    }

    /// Tries every method on every path that can be made of the words in this file's string literals.
    #[test]
    fn the_openapi_description_has_every_route_and_no_other() {
        let description = YamlLoader::load_from_str(include_str!("../../../../docs/openapi.yaml")).unwrap();
        let kind = |method: &Method, path: &str| {
            let route = format!("{:?}", Route::find(method, path)?);
            Some(route.split('"').step_by(2).collect::<String>())
        };
        let methods = [Method::GET, Method::PUT, Method::POST, Method::DELETE];

        let mut described = BTreeSet::new();
        for (path, item) in description[0]["paths"].as_hash().unwrap() {
            let path = path.as_str().unwrap();
            for method in
                methods.iter().filter(|method| !item[&*method.as_str().to_lowercase()].is_badvalue())
            {
                described
                    .insert(kind(method, path).unwrap_or_else(|| panic!("{method} {path} has no route")));
            }
        }

        let source = include_str!("route.rs").split("#[cfg(test)]").next().unwrap();
        let words: BTreeSet<_> =
            source.split('"').skip(1).step_by(2).filter(|word| !word.contains(' ')).collect();
        let mut served = BTreeSet::new();
        for (first, last) in words.iter().flat_map(|first| words.iter().map(move |last| (first, last))) {
            let in_space = [
                format!("{first}x"),
                format!("{first}/x"),
                format!("{first}/{last}"),
                format!("{first}/x/{last}"),
                format!("{first}x/{last}"),
                format!("{first}/x/{last}/x"),
                first.to_string(),
            ];
            let paths = in_space.iter().flat_map(|path| [format!("/v1/spaces/s/{path}"), path.clone()]);
            for path in
                paths.filter(|path| path.starts_with("/v1/") || !path[1.min(path.len())..].contains('/'))
            {
                served.extend(methods.iter().filter_map(|method| kind(method, &path)));
            }
        }
        assert_eq!(described, served);
    }
}
