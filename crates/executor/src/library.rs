//! Releases' code, which no space stores. A thread asks the library for each once, however many of its spaces wait.

use tidewell_model::load::Loaded;
use tidewell_model::release::{ReleaseAnswer, ReleaseRequest, Rollouts};
use tidewell_model::request::{Request, Response};
use tidewell_model::settings::Settings;
use tidewell_model::version::SEVENTH;
use tidewell_model::{ApiError, CodeHash, ErrorCode, Millis, Name};

use crate::context::{Context, Purpose};
use crate::errands::{Errand, Work};
use crate::ids::{NO_SPACE, SpaceId};
use crate::loader::Asked;

const PATIENCE: Millis = 10_000;

impl Context {
    pub fn ask_library(&mut self, hash: CodeHash, waiter: Option<(SpaceId, Asked)>) {
        if !self.library.waiting.contains_key(&hash) {
            self.ask_for_code(Name::library(), hash);
        }
        self.library.waiting.entry(hash).or_default().extend(waiter);
    }

    fn ask_for_code(&mut self, library: Name, hash: CodeHash) {
        let request = Request::Releases(Box::new(ReleaseRequest::Code(hash)));
        self.call(library, request, self.now + PATIENCE, (NO_SPACE, Purpose::Library(hash)));
    }

    /// One thread of each process gets a new release's code ready, before the first space needs it.
    pub fn expect_releases(&mut self, settings: &Settings, is_known: impl Fn(&CodeHash) -> bool) {
        if self.config.lane != 0 {
            return;
        }
        let codes = Rollouts::of(settings).codes();
        if let Some(earlier) = self.library.in_force.replace(codes.clone()) {
            codes.difference(&earlier).filter(|it| !is_known(it)).for_each(|&it| self.ask_library(it, None));
        }
    }

    /// Gives the answer to the loads that have waited. If the library has none, the spare one is asked first.
    pub fn on_library(
        &mut self,
        hash: CodeHash,
        answer: Result<Response, ApiError>,
    ) -> (Loaded, Vec<(SpaceId, Asked)>) {
        let answer = match (answer, self.library.refusals.remove(&hash)) {
            (Err(error), None) if self.cluster_version >= SEVENTH => {
                self.library.refusals.insert(hash, error);
                self.ask_for_code(Name::spare_library(), hash);
                return (Loaded::Unavailable, Vec::new());
            }
            // Code is lost only if neither has it.
            (Err(_), Some(first)) if first.code.is_retryable() => Err(first),
            (answer, _) => answer,
        };
        let waiters = self.library.waiting.remove(&hash).unwrap_or_default();
        let loaded = match answer {
            Ok(Response::Releases(ref answer)) if let ReleaseAnswer::Code(code) = &**answer => {
                if waiters.is_empty() {
                    let (library, work) = (Name::library(), Work::Prepare(code.clone()));
                    self.errands.push(Errand::new(NO_SPACE, library.clone(), library, work));
                    self.errands_away += 1;
                }
                self.codes.insert(code.clone());
                Loaded::Code(Some(code.clone()))
            }
            Err(ApiError { code: ErrorCode::NotFound | ErrorCode::LoadFailed, .. }) => Loaded::Unreadable,
            _ => Loaded::Unavailable,
        };
        (loaded, waiters)
    }
}
