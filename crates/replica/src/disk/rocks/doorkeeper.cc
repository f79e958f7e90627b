// See doorkeeper.rs.

#include <atomic>
#include <memory>
#include <string_view>
#include <vector>

#include "rocksdb/advanced_cache.h"
#include "rocksdb/options.h"
#include "rocksdb/table.h"

using namespace rocksdb;

// As RocksDB's own c.cc defines it.
struct rocksdb_options_t {
  Options rep;
};

namespace {

class Doorkeeper : public CacheWrapper {
 public:
  Doorkeeper(std::shared_ptr<Cache> cache, size_t remembered)
      : CacheWrapper(std::move(cache)), nearly_full_(GetCapacity() / 16 * 15), turned_away_(remembered) {}

  const char* Name() const override { return "tidewell.doorkeeper"; }

  Status Insert(const Slice& key, ObjectPtr block, const CacheItemHelper* helper, size_t bytes, Handle** handle,
                Priority priority, const Slice& compressed, CompressionType type) override {
    if (handle == nullptr || GetUsage() < nearly_full_ || has_come_lately(key)) {
      return target_->Insert(key, block, helper, bytes, handle, priority, compressed, type);
    }
    // It counts while it is held, and is then freed.
    *handle = target_->CreateStandalone(key, block, helper, bytes, /*allow_uncharged=*/true);
    return Status::OK();
  }

 private:
  bool has_come_lately(const Slice& key) {
    const uint64_t hash = std::hash<std::string_view>{}(key.ToStringView());
    const uint32_t tag = hash >> 32;
    return turned_away_[hash % turned_away_.size()].exchange(tag, std::memory_order_relaxed) == tag;
  }

  const size_t nearly_full_;
  std::vector<std::atomic<uint32_t>> turned_away_;
};

}  // namespace

extern "C" void tidewell_set_doorkeeper(rocksdb_options_t* options, size_t bytes_per_remembered) {
  auto& cache = options->rep.table_factory->GetOptions<BlockBasedTableOptions>()->block_cache;
  cache = std::make_shared<Doorkeeper>(cache, cache->GetCapacity() / bytes_per_remembered + 1);
}
