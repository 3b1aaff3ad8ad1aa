#pragma once

#include "base/environment.hpp"
#include "forwarder/block_assembler.hpp"
#include "forwarder/pending_table.hpp"
#include "forwarder/unrequested_symbols.hpp"

namespace ridgecast {

/// What became of a manifest or a symbol.
struct Reception {
  /// Null if no request is pending for it, or if it was dropped.
  PendingEntry* entry = nullptr;
  BlockAssembler::Outcome outcome{};
  /// Absent for a manifest.
  std::optional<unsigned> symbol_layer;
  /// The symbol was addressed to another node, or the manifest follows such symbols.
  bool is_overheard = false;
  bool has_completed_layer = false;
};

/// Accepts or drops each manifest and symbol, and verifies it into the content store. A phone also
/// keeps what it overhears from a pole of the stream that it is watching.
class DataPipeline {
 public:
  /// Returns true if a neighbour has proved that it is a pole or a publisher.
  using TrustCheck = std::function<bool(Neighbor)>;
  /// See Directory::has_valid_key().
  using KeyCheck = std::function<bool(const Stream&)>;

  DataPipeline(Environment& environment, PendingTable& table, ContentStore& store,
               BlockAssembler& assembler, TrustCheck is_trusted, KeyCheck has_valid_key,
               bool is_phone)
      : environment_(environment),
        table_(table),
        store_(store),
        assembler_(assembler),
        is_trusted_(std::move(is_trusted)),
        has_valid_key_(std::move(has_valid_key)),
        is_phone_(is_phone) {}

  Reception on_manifest(Neighbor sender, StreamState& state, const ManifestHeader& header,
                        const Buffer& packet);
  Reception on_symbol(Neighbor sender, const SymbolHeader& header, const Buffer& symbol);
  /// Takes a symbol that was addressed to another node.
  Reception on_captured_symbol(Neighbor sender, const SymbolHeader& header, const Buffer& symbol);
  /// Takes the symbols that were captured before `entry` had a request.
  void add_unrequested_symbols(PendingEntry& entry,
                               std::span<const UnrequestedSymbols::Symbol> symbols);

 private:
  bool is_acceptable(Neighbor sender, const PendingEntry* entry) const;
  CachedSegment* verify_and_store(const StreamState& state, SegmentKey key, const Buffer& packet);
  Reception finish_reception(const Reception& reception);

  Environment& environment_;
  PendingTable& table_;
  ContentStore& store_;
  BlockAssembler& assembler_;
  TrustCheck is_trusted_;
  KeyCheck has_valid_key_;
  bool is_phone_;
};

}  // namespace ridgecast
