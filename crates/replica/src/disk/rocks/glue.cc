// What RocksDB offers only in C++.

#include <memory>
#include <string>
#include <vector>

#include "rocksdb/db.h"
#include "rocksdb/sst_file_writer.h"
#include "rocksdb/sst_partitioner.h"

using namespace rocksdb;

// As RocksDB's own c.cc defines them.
struct rocksdb_t {
  DB* rep;
};
struct rocksdb_options_t {
  Options rep;
};
struct rocksdb_sstfilewriter_t {
  SstFileWriter* rep;
};

// See cutter.rs.

using EndsFile = bool (*)(const char* last, size_t last_length, const char* next, size_t next_length, uint64_t bytes);

namespace {

struct Cutter : SstPartitioner {
  explicit Cutter(EndsFile ends_file) : ends_file(ends_file) {}

  const char* Name() const override { return "tidewell.cutter"; }

  PartitionerResult ShouldPartition(const PartitionerRequest& at) override {
    const Slice &last = *at.prev_user_key, &next = *at.current_user_key;
    bool ends = ends_file(last.data(), last.size(), next.data(), next.size(), at.current_output_file_size);
    return ends ? kRequired : kNotRequired;
  }

  bool CanDoTrivialMove(const Slice&, const Slice&) override { return true; }

  EndsFile ends_file;
};

struct Cutters : SstPartitionerFactory {
  explicit Cutters(EndsFile ends_file) : ends_file(ends_file) {}

  const char* Name() const override { return "tidewell.cutter"; }

  std::unique_ptr<SstPartitioner> CreatePartitioner(const SstPartitioner::Context&) const override {
    return std::make_unique<Cutter>(ends_file);
  }

  EndsFile ends_file;
};

}  // namespace

extern "C" void tidewell_set_cutter(rocksdb_options_t* options, EndsFile ends_file) {
  options->rep.sst_partitioner_factory = std::make_shared<Cutters>(ends_file);
}

// See files.rs.

struct Text {
  const char* start;
  size_t length;
};

struct Listed {
  Text name, first, last;
  int level;
  uint64_t bytes, sequence, rows, deletions, deleted_ranges;
};

extern "C" void tidewell_list_files(rocksdb_t* db, void* list, void (*add)(void* list, const Listed*)) {
  std::vector<LiveFileMetaData> files;
  db->rep->GetLiveFilesMetaData(&files);
  // Without its properties, a file is still merged in its turn.
  TablePropertiesCollection properties;
  db->rep->GetPropertiesOfAllTables(&properties).PermitUncheckedError();
  auto text = [](const std::string& it) { return Text{it.data(), it.size()}; };
  for (const auto& file : files) {
    Listed listed{text(file.name), text(file.smallestkey), text(file.largestkey), file.level, file.size,
                  file.largest_seqno, 0, 0, 0};
    if (auto found = properties.find(file.directory + file.name); found != properties.end()) {
      listed.rows = found->second->num_entries;
      listed.deletions = found->second->num_deletions;
      listed.deleted_ranges = found->second->num_range_deletions;
    }
    add(list, &listed);
  }
}

// See file_calls.rs.

extern "C" void tidewell_abort_compactions(rocksdb_t* db) { db->rep->AbortAllCompactions(); }

extern "C" void tidewell_resume_compactions(rocksdb_t* db) { db->rep->ResumeAllCompactions(); }

// See file_writer.rs.

extern "C" rocksdb_sstfilewriter_t* tidewell_create_writer(const rocksdb_options_t* options) {
  const bool invalidate_page_cache = false;
  return new rocksdb_sstfilewriter_t{
      new SstFileWriter(EnvOptions(options->rep), options->rep, nullptr, invalidate_page_cache)};
}
