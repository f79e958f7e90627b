//! Compiles the parts of RocksDB's interface that its C binding lacks.

const SOURCES: [&str; 3] =
    ["src/disk/rocks/glue.cc", "src/disk/rocks/doorkeeper.cc", "src/disk/rocks/lookahead.cc"];

fn main() {
    let rocksdb = std::env::var("DEP_ROCKSDB_CARGO_MANIFEST_DIR").expect("librocksdb-sys names its sources");
    cc::Build::new()
        .cpp(true)
        .std("c++20")
        .define("NDEBUG", "1")
        .flag(format!("-isystem{rocksdb}/rocksdb/include"))
        .flag(format!("-isystem{rocksdb}/rocksdb"))
        .files(SOURCES)
        .compile("tidewell_glue");
    SOURCES.iter().for_each(|source| println!("cargo:rerun-if-changed={source}"));
}
