//! A bucket with versions, as each with Object Lock is, only hides a deleted file behind a marker. This erases it.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use object_store::aws::AmazonS3;
use object_store::client::{HttpClient, HttpRequestBody, HttpResponse};
use object_store::path::Path;
use object_store::signer::{SignedUrlOptions, Signer};
use serde::Deserialize;
use ureq::http::{Method, Request};

const SIGNATURE_LASTS: Duration = Duration::from_secs(900);
/// Names rise with time, and so do locks. A few files may be held for longer than the rest.
const MOST_LOCKED_IN_A_ROW: usize = 100;

/// The bucket's link, once an answer has shown that it keeps versions.
pub type Versioned = Arc<OnceLock<HttpClient>>;

pub struct OldVersions {
    pub bucket: AmazonS3,
    pub place: Path,
    pub link: Versioned,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Page {
    #[serde(default)]
    version: Vec<Listed>,
    #[serde(default)]
    delete_marker: Vec<Listed>,
    is_truncated: bool,
    next_key_marker: Option<String>,
    next_version_id_marker: Option<String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Listed {
    key: String,
    version_id: String,
    is_latest: bool,
}

#[derive(Default)]
struct File {
    earlier: Vec<String>,
    /// It goes last, or the file would be back.
    marker: Option<String>,
}

impl OldVersions {
    /// Erases those of a folder's deleted files that are chosen by what follows its name. Locked ones stay for a later call.
    pub async fn erase(&self, folder: &str, is_chosen: impl Fn(&str) -> bool) -> Result<()> {
        if self.link.get().is_none() {
            return Ok(());
        }
        let (prefix, mut locked) = (format!("{}/", self.place.clone().join(folder)), 0);
        'files: for (key, File { earlier, marker }) in self.list(&prefix).await? {
            let Some(marker) = marker.filter(|_| key.strip_prefix(&prefix).is_some_and(&is_chosen)) else {
                continue;
            };
            for version in earlier.iter().chain([&marker]) {
                let status = self.ask(Method::DELETE, &key, &[("versionId", version)]).await?.status();
                ensure!(!status.is_server_error(), "the bucket answers {status}");
                if !status.is_success() {
                    locked += 1;
                    if locked == MOST_LOCKED_IN_A_ROW {
                        return Ok(());
                    }
                    continue 'files;
                }
            }
            locked = 0;
        }
        Ok(())
    }

    async fn list(&self, prefix: &str) -> Result<BTreeMap<String, File>> {
        let (mut files, mut after) = (BTreeMap::<String, File>::new(), [None, None]);
        loop {
            let markers = ["key-marker", "version-id-marker"].into_iter().zip(&after);
            let mut query = vec![("versions", ""), ("prefix", prefix)];
            query.extend(
                markers.filter_map(|(name, value): (_, &Option<String>)| Some((name, value.as_deref()?))),
            );
            let answer = self.ask(Method::GET, "", &query).await?;
            let status = answer.status();
            ensure!(status.is_success(), "the bucket answers {status}; it needs s3:ListBucketVersions");
            let page: Page = quick_xml::de::from_reader(&answer.into_body().bytes().await?[..])?;
            for Listed { key, version_id, .. } in page.version {
                files.entry(key).or_default().earlier.push(version_id);
            }
            for Listed { key, version_id, is_latest } in page.delete_marker {
                let file = files.entry(key).or_default();
                if is_latest { file.marker = Some(version_id) } else { file.earlier.push(version_id) }
            }
            if !page.is_truncated {
                return Ok(files);
            }
            after =
                [Some(page.next_key_marker.context("a list has no next page")?), page.next_version_id_marker];
        }
    }

    async fn ask(&self, method: Method, key: &str, query: &[(&str, &str)]) -> Result<HttpResponse> {
        let (path, options) =
            (Path::parse(key)?, SignedUrlOptions::default().with_query(query.iter().copied()));
        let url = self.bucket.signed_url_opts(method.clone(), &path, SIGNATURE_LASTS, &options).await?;
        let request = Request::builder().method(method).uri(url.as_str()).body(HttpRequestBody::empty())?;
        let answer = self.link.get().context("the bucket keeps no versions")?.execute(request).await;
        // The whole error would show the signed URL.
        answer.map_err(|error| anyhow::anyhow!("{}", anyhow::Error::new(error).root_cause()))
    }
}
