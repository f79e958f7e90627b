// See lookahead.rs.

#include <atomic>
#include <memory>

#include "rocksdb/options.h"
#include "table/block_based/filter_policy_internal.h"
#include "util/hash.h"

using namespace rocksdb;

// As RocksDB's own c.cc defines it.
struct rocksdb_options_t {
  Options rep;
};

namespace {

constexpr size_t line_bytes = 64;
// Less is a part of a lower file's filter, or so small that the processor keeps it.
constexpr size_t least_bytes = 16 << 10;
constexpr auto relaxed = std::memory_order_relaxed;

// Where a whole filter lies. Nothing is read through it, so one that is out of date does no harm.
struct Place {
  std::atomic<uintptr_t> start;
  std::atomic<uint32_t> lines;
};

Place places[64];

struct PlacedReader : FilterBitsReader {
  PlacedReader(FilterBitsReader* reader, Place& place) : reader(reader), place(place) {}

  ~PlacedReader() override { place.start.store(0, relaxed); }

  using FilterBitsReader::MayMatch;
  bool MayMatch(const Slice& key) override { return reader->MayMatch(key); }

  const std::unique_ptr<FilterBitsReader> reader;
  Place& place;
};

struct PlacingPolicy : FilterPolicy {
  explicit PlacingPolicy(std::shared_ptr<const FilterPolicy> policy) : policy(std::move(policy)) {}

  const char* Name() const override { return policy->Name(); }

  const char* CompatibilityName() const override { return policy->CompatibilityName(); }

  FilterBitsBuilder* GetBuilderWithContext(const FilterBuildingContext& context) const override {
    return policy->GetBuilderWithContext(context);
  }

  FilterBitsReader* GetFilterBitsReader(const Slice& bits) const override {
    FilterBitsReader* reader = policy->GetFilterBitsReader(bits);
    if (bits.size() < least_bytes) return reader;
    for (Place& place : places) {
      uintptr_t vacant = 0;
      if (place.start.compare_exchange_strong(vacant, reinterpret_cast<uintptr_t>(bits.data()), relaxed)) {
        place.lines.store(bits.size() / line_bytes, relaxed);
        return new PlacedReader(reader, place);
      }
    }
    return reader;
  }

  const std::shared_ptr<const FilterPolicy> policy;
};

}  // namespace

extern "C" void tidewell_allow_lookahead(rocksdb_options_t* options) {
  auto& policy = options->rep.table_factory->GetOptions<BlockBasedTableOptions>()->filter_policy;
  policy = std::make_shared<PlacingPolicy>(policy);
}

// It picks the lines as RocksDB's FastLocalBloomImpl does.
extern "C" void tidewell_look_ahead(const char* key, size_t length) {
  const uint32_t hash = Lower32of64(Hash64(key, length));
  for (const Place& place : places) {
    if (const uintptr_t start = place.start.load(relaxed)) {
      const uintptr_t line = start + line_bytes * FastRange32(hash, place.lines.load(relaxed));
      __builtin_prefetch(reinterpret_cast<const void*>(line));
      __builtin_prefetch(reinterpret_cast<const void*>(line + line_bytes - 1));
    }
  }
}
