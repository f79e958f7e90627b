//! `tidewell dev`: a project on a local cluster, redeployed on save, with its page.

mod assets;
mod cluster;
mod files;
mod page;
mod session;

use std::net::{Ipv4Addr, TcpListener};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result};
use clap::value_parser;
use serde_json::json;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

use self::cluster::{Cluster, Setup};
use self::files::Files;
use self::page::Page;
use self::session::Session;
use crate::client::Client;
use crate::local::{self, Folder};
use crate::output;
use crate::project::Project;
use crate::signing::read_key;

const POLL: Duration = Duration::from_millis(150);

#[derive(clap::Args)]
#[command(
    after_help = "For development only: anyone on this machine can get a token for the project's space.
It always uses its own cluster, whatever TIDEWELL_URL says."
)]
pub struct Dev {
    /// The page's port. The cluster takes the ones after it
    #[arg(long, default_value_t = 7399, value_parser = value_parser!(u16).range(1..65535))]
    port: u16,
    /// Where the cluster keeps its data, from one run to the next
    #[arg(long, default_value = local::DEFAULT_DIR)]
    dir: PathBuf,
    /// Also let a page from this origin get a token and use the cluster, as in http://localhost:5173
    #[arg(long, value_name = "ORIGIN", value_parser = page::loopback_origin)]
    allow_origin: Vec<String>,
    /// Let programs send HTTP requests to this host; repeat it
    #[arg(long, value_name = "HOST[:PORT]")]
    allow_host: Vec<String>,
    /// Print JSON, one value a line
    #[arg(long)]
    json: bool,
}

impl Dev {
    pub fn run(self) -> Result<()> {
        let stop = Arc::new(AtomicBool::new(false));
        for signal in [SIGINT, SIGTERM, SIGHUP] {
            signal_hook::flag::register(signal, stop.clone())?;
        }
        let stopped = || stop.load(Ordering::Relaxed);
        // Ctrl-C reaches the cluster too, and what then fails is no news.
        self.serve(&stopped).or_else(|error| if stopped() { Ok(()) } else { Err(error) })
    }

    fn serve(&self, stopped: &dyn Fn() -> bool) -> Result<()> {
        let (project, dir) = (Project::load()?, &std::path::absolute(&self.dir)?);
        project.folder_above.iter().try_for_each(std::env::set_current_dir)?;
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, self.port))
            .with_context(|| format!("cannot use port {}; --port chooses another", self.port))?;
        let mut origins = page::own_origins(self.port).to_vec();
        origins.extend(self.allow_origin.clone());
        let setup = Setup { dir, first_port: self.port + 1, origins: &origins, hosts: &self.allow_host };
        let (mut cluster, access) = Cluster::start(setup, stopped)?;
        let key = read_key(&Folder::new(dir)?.secret_path())?;
        let mut files = Files::scan(dir, project.page.as_deref())?;
        let page = Page::serve(listener, origins.clone(), access.urls(), key, project)?;

        let mut session = Session::new(Client::new(access.urls(), &access.token)?, self.json);
        session.deploy(&page)?;
        self.announce(&origins[0], &access.urls())?;
        while !stopped() {
            cluster.check()?;
            if files.have_changed(session.had_problems) {
                session.deploy(&page)?;
            }
            session.print_news()?;
            std::thread::sleep(POLL);
        }
        Ok(())
    }

    fn announce(&self, page: &str, urls: &[String]) -> Result<()> {
        if self.json {
            return output::line(json!({ "page": page, "url": urls }));
        }
        output::line(format!("Ready at {page}. Saving a file deploys it, and Ctrl-C stops."))
    }
}
