//! Compiles the parts of RocksDB's interface that its C binding lacks.

const SOURCE: &str = "src/disk/rocks/glue.cc";

fn main() {
    let rocksdb = std::env::var("DEP_ROCKSDB_CARGO_MANIFEST_DIR").expect("librocksdb-sys names its sources");
    cc::Build::new()
        .cpp(true)
        .std("c++20")
        .define("NDEBUG", "1")
        .flag(format!("-isystem{rocksdb}/rocksdb/include"))
        .file(SOURCE)
        .compile("tidewell_glue");
    println!("cargo:rerun-if-changed={SOURCE}");
}
