// What RocksDB offers only in C++.

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/uio.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "rocksdb/db.h"
#include "rocksdb/file_system.h"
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

struct CutterCalls {
  void* (*create)();
  bool (*ends_file)(void* cutter, const char* last, size_t last_length, const char* next, size_t next_length,
                    uint64_t bytes);
  void (*destroy)(void* cutter);
};

namespace {

struct Cutter : SstPartitioner {
  explicit Cutter(CutterCalls calls) : calls(calls), cutter(calls.create()) {}

  ~Cutter() override { calls.destroy(cutter); }

  const char* Name() const override { return "tidewell.cutter"; }

  PartitionerResult ShouldPartition(const PartitionerRequest& at) override {
    const Slice &last = *at.prev_user_key, &next = *at.current_user_key;
    bool ends = calls.ends_file(cutter, last.data(), last.size(), next.data(), next.size(), at.current_output_file_size);
    return ends ? kRequired : kNotRequired;
  }

  bool CanDoTrivialMove(const Slice&, const Slice&) override { return true; }

  const CutterCalls calls;
  void* const cutter;
};

struct Cutters : SstPartitionerFactory {
  explicit Cutters(CutterCalls calls) : calls(calls) {}

  const char* Name() const override { return "tidewell.cutter"; }

  std::unique_ptr<SstPartitioner> CreatePartitioner(const SstPartitioner::Context&) const override {
    return std::make_unique<Cutter>(calls);
  }

  const CutterCalls calls;
};

}  // namespace

extern "C" void tidewell_set_cutter(rocksdb_options_t* options, CutterCalls calls) {
  options->rep.sst_partitioner_factory = std::make_shared<Cutters>(calls);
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

// See hurry.rs.

namespace {

thread_local bool is_hurried = false, has_missed = false;

class HurriedFile : public FSRandomAccessFileOwnerWrapper {
 public:
  HurriedFile(std::unique_ptr<FSRandomAccessFile> file, std::string path)
      : FSRandomAccessFileOwnerWrapper(std::move(file)), path_(std::move(path)) {}

  ~HurriedFile() override {
    if (descriptor_ >= 0) close(descriptor_);
  }

  IOStatus Read(uint64_t offset, size_t length, const IOOptions& options, Slice* result, char* scratch,
                IODebugContext* debug) const override {
    if (!is_hurried) return target()->Read(offset, length, options, result, scratch, debug);
    // RocksDB does not tell its own descriptor.
    std::call_once(opened_, [&] {
      struct statfs volume;
      descriptor_ = open(path_.c_str(), O_RDONLY | O_CLOEXEC);
      posix_fadvise(descriptor_, 0, 0, POSIX_FADV_RANDOM);
      // That one has no disk, and refuses the flag.
      flags_ = fstatfs(descriptor_, &volume) == 0 && volume.f_type == TMPFS_MAGIC ? 0 : RWF_NOWAIT;
    });
    iovec piece{scratch, length};
    if (preadv2(descriptor_, &piece, 1, offset, flags_) != static_cast<ssize_t>(length)) {
      has_missed = true;
      // The kernel then fetches it while the caller does other work.
      posix_fadvise(descriptor_, offset, length, POSIX_FADV_WILLNEED);
      *result = Slice();
      return IOStatus::Busy("the block is not in memory");
    }
    *result = Slice(scratch, length);
    return IOStatus::OK();
  }

 private:
  const std::string path_;
  mutable std::once_flag opened_;
  mutable int descriptor_ = -1, flags_ = 0;
};

struct HurriedFiles : FileSystemWrapper {
  HurriedFiles() : FileSystemWrapper(FileSystem::Default()) {}

  const char* Name() const override { return "tidewell.hurry"; }

  IOStatus NewRandomAccessFile(const std::string& path, const FileOptions& options,
                               std::unique_ptr<FSRandomAccessFile>* file, IODebugContext* debug) override {
    IOStatus status = target()->NewRandomAccessFile(path, options, file, debug);
    if (status.ok()) *file = std::make_unique<HurriedFile>(std::move(*file), path);
    return status;
  }
};

}  // namespace

extern "C" void tidewell_allow_hurry(rocksdb_options_t* options) {
  static Env* const env = NewCompositeEnv(std::make_shared<HurriedFiles>()).release();
  options->rep.env = env;
}

extern "C" void tidewell_begin_hurry() {
  is_hurried = true;
  has_missed = false;
}

extern "C" bool tidewell_end_hurry() {
  is_hurried = false;
  return has_missed;
}
