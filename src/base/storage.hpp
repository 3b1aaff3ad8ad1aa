#pragma once

#include <optional>

#include "base/buffer.hpp"
#include "base/result.hpp"

namespace ridgecast {

/// A node's disk: an ordered map from binary keys to lists of buffers. Reads see earlier writes at
/// once. A power loss keeps a prefix of the writes that includes all those confirmed by
/// sync_writes(). Values can rot, so callers verify what they read.
class Storage {
 public:
  using Value = std::vector<Buffer>;

  virtual ~Storage() = default;
  /// Also returns nothing after a read error, so a value that must exist is worth reading again.
  virtual std::optional<Value> read_value(std::string_view key) = 0;
  /// Reads `keys` in the background, so that read_value() need not wait for the disk, and then runs
  /// `on_ready` as a Callback. Returns null, and does neither, if reads never wait.
  [[nodiscard]] virtual OperationHandle prefetch_values(const std::vector<std::string>& /*keys*/,
                                                        const std::function<void()>& /*on_ready*/) {
    return nullptr;
  }
  virtual void write_value(std::string_view key, Value value) = 0;
  virtual void erase_value(std::string_view key) = 0;
  /// As erase_value(), and soon after the sync the value's bytes are overwritten on the disk.
  virtual void destroy_value(std::string_view key) { erase_value(key); }
  /// Overwrites, in the background, what earlier erase_value() calls have left on the disk. It
  /// syncs the earlier writes. destroy_value() has that effect too.
  virtual void overwrite_free_space() {}
  /// Visits the entries whose key starts with `prefix`, in key order. `visit` must not write.
  virtual void scan_prefix(std::string_view prefix,
                           const std::function<void(std::string_view, const Value&)>& visit) = 0;
  /// As scan_prefix(), but it need not read the values.
  virtual void scan_keys(std::string_view prefix,
                         const std::function<void(std::string_view)>& visit) {
    scan_prefix(prefix, [&](std::string_view key, const Value&) { visit(key); });
  }
  /// Makes all earlier writes durable. On failure (a full or failing disk) the writes since the
  /// previous call are undone. Callbacks run in call order, and never after the node is destroyed.
  virtual void sync_writes(Callback<> on_synced) = 0;
  /// Returns how many bytes must be erased before `write_bytes` more fit, as of the latest sync.
  virtual std::uint64_t get_missing_bytes(std::uint64_t /*write_bytes*/) { return 0; }
};

}  // namespace ridgecast
