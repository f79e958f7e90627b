// Has compactions end their files at given keys. See cuts.rs.

#include <algorithm>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "rocksdb/sst_partitioner.h"

namespace {

using namespace rocksdb;

class Cutter : public SstPartitioner {
 public:
  explicit Cutter(std::vector<std::string> keys) : keys_(std::move(keys)) {}

  const char* Name() const override { return "tidewell.cuts"; }

  PartitionerResult ShouldPartition(const PartitionerRequest& request) override {
    auto next = std::upper_bound(keys_.begin(), keys_.end(), request.prev_user_key->ToStringView());
    return next != keys_.end() && *next <= request.current_user_key->ToStringView() ? kRequired : kNotRequired;
  }

  bool CanDoTrivialMove(const Slice&, const Slice&) override { return true; }

 private:
  const std::vector<std::string> keys_;
};

class Cuts : public SstPartitionerFactory {
 public:
  const char* Name() const override { return "tidewell.cuts"; }

  std::unique_ptr<SstPartitioner> CreatePartitioner(const SstPartitioner::Context&) const override {
    std::lock_guard guard(mutex_);
    return keys_.empty() ? nullptr : std::make_unique<Cutter>(keys_);
  }

  void Set(std::vector<std::string> keys) {
    std::sort(keys.begin(), keys.end());
    std::lock_guard guard(mutex_);
    keys_ = std::move(keys);
  }

 private:
  mutable std::mutex mutex_;
  std::vector<std::string> keys_;
};

}  // namespace

// As RocksDB's own c.cc defines it.
struct rocksdb_sst_partitioner_factory_t {
  std::shared_ptr<SstPartitionerFactory> rep;
};

extern "C" rocksdb_sst_partitioner_factory_t* tidewell_cuts_create() {
  return new rocksdb_sst_partitioner_factory_t{std::make_shared<Cuts>()};
}

extern "C" void tidewell_cuts_set(rocksdb_sst_partitioner_factory_t* cuts, const char* const* keys,
                                  const size_t* lengths, size_t count) {
  std::vector<std::string> copies;
  for (size_t at = 0; at < count; at++) {
    copies.emplace_back(keys[at], lengths[at]);
  }
  static_cast<Cuts&>(*cuts->rep).Set(std::move(copies));
}
