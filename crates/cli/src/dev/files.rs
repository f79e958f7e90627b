//! Noticing that a file of the project was saved.
//!
//! It compares listings, which works however an editor saves and on any file system.

use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::Result;
use walkdir::{DirEntry, WalkDir};

use crate::project::inputs::{self, EXTENSIONS};

/// npm writes it when it has changed the packages, which are too many to look at.
const PACKAGES_MARK: &str = "node_modules/.package-lock.json";

/// Where files never come to rest, a change counts after this many looks.
const MOST_RESTLESS_LOOKS: u32 = 20;

type Listing = Vec<(PathBuf, u64, SystemTime)>;

pub struct Files {
    root: PathBuf,
    cluster_folder: PathBuf,
    /// Files of any type count in it.
    page: Option<PathBuf>,
    reported: Listing,
    last_seen: Listing,
    /// Of all files, in hidden folders too, since an import that is missing may have any name.
    paths: Vec<PathBuf>,
    restless_looks: u32,
}

impl Files {
    pub fn scan(cluster_folder: &Path, page: Option<&Path>) -> Result<Self> {
        Self::under(Path::new("."), cluster_folder, page)
    }

    fn under(root: &Path, cluster_folder: &Path, page: Option<&Path>) -> Result<Self> {
        let (root, cluster_folder) = (root.canonicalize()?, cluster_folder.canonicalize()?);
        let (reported, last_seen, paths) = Default::default();
        let page = page.and_then(|it| it.canonicalize().ok()).filter(|it| !root.starts_with(it));
        let mut files = Self { root, cluster_folder, page, reported, last_seen, paths, restless_looks: 0 };
        files.have_changed(false);
        files.reported = files.last_seen.clone();
        files.note_paths();
        Ok(files)
    }

    /// A change counts once two looks in a row agree, so that half a file is not deployed.
    pub fn have_changed(&mut self, counts_any_new_file: bool) -> bool {
        let now = self.list(&self.walk(|_| false));
        let has_new_paths = counts_any_new_file && self.note_paths();
        if has_new_paths {
            self.reported.clear();
        }
        let is_restless = has_new_paths || now != self.last_seen;
        self.restless_looks = if is_restless { (self.restless_looks + 1) % MOST_RESTLESS_LOOKS } else { 0 };
        let has_settled = self.restless_looks == 0 && now != self.reported;
        if has_settled {
            self.reported = now.clone();
            self.note_paths();
        }
        self.last_seen = now;
        has_settled
    }

    /// Says whether they have changed. Hidden folders can be large, so not every look does this.
    fn note_paths(&mut self) -> bool {
        let paths = self.walk(|hidden| hidden.file_type().is_dir() && hidden.file_name() != ".git");
        std::mem::replace(&mut self.paths, paths) != self.paths
    }

    fn walk(&self, takes_hidden: fn(&DirEntry) -> bool) -> Vec<PathBuf> {
        let is_own = |entry: &DirEntry| {
            let name = entry.file_name().to_string_lossy();
            (!name.starts_with('.') || takes_hidden(entry))
                && name != "node_modules"
                && entry.path() != self.cluster_folder
        };
        let entries =
            WalkDir::new(&self.root).min_depth(1).sort_by_file_name().into_iter().filter_entry(is_own);
        entries.flatten().map(DirEntry::into_path).collect()
    }

    fn list(&self, paths: &[PathBuf]) -> Listing {
        let is_source = |path: &&PathBuf| {
            path.extension().is_some_and(|it| EXTENSIONS.iter().any(|e| it == *e))
                || self.page.as_ref().is_some_and(|page| path.starts_with(page) && path.is_file())
        };
        let stamp = |path: PathBuf| {
            let metadata = path.metadata().ok()?;
            Some((path, metadata.len(), metadata.modified().ok()?))
        };
        let mut watched = inputs::all();
        watched.extend(paths.iter().filter(is_source).cloned().chain([self.root.join(PACKAGES_MARK)]));
        watched.into_iter().filter_map(stamp).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_file_in_a_hidden_folder_counts_only_after_an_error() {
        for had_problems in [true, false] {
            let [project, cluster] = [(); 2].map(|()| tempfile::tempdir().unwrap());
            let hidden = project.path().join(".generated");
            std::fs::create_dir(&hidden).unwrap();
            std::fs::write(project.path().join("program.ts"), "1").unwrap();
            let mut files = Files::under(project.path(), cluster.path(), None).unwrap();
            let mut notices = || (0..3).any(|_| files.have_changed(had_problems));
            assert!(!notices());
            std::fs::write(hidden.join("x.ts"), "1").unwrap();
            assert_eq!(notices(), had_problems);
        }
    }

    #[test]
    fn a_file_of_any_type_counts_in_the_pages_folder() {
        let [project, cluster] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let page = project.path().join("web");
        std::fs::create_dir(&page).unwrap();
        let mut files = Files::under(project.path(), cluster.path(), Some(&page)).unwrap();
        for (name, counts) in [("a.txt", false), ("web/a.txt", true)] {
            std::fs::write(project.path().join(name), "1").unwrap();
            assert_eq!((0..3).any(|_| files.have_changed(false)), counts);
        }
    }

    #[test]
    fn a_save_counts_although_other_files_keep_changing() {
        for (extension, had_problems) in [("tmp", true), ("json", false)] {
            let [project, cluster] = [(); 2].map(|()| tempfile::tempdir().unwrap());
            let save = |name: &str| std::fs::write(project.path().join(name), "1").unwrap();
            let mut files = Files::under(project.path(), cluster.path(), None).unwrap();
            save("program.ts");
            let look = (0..100).position(|number| {
                save(&format!("{number}.{extension}"));
                files.have_changed(had_problems)
            });
            assert!(look.is_some_and(|look| look > 0), "{extension}: {look:?}");
        }
    }
}
