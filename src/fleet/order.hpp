#pragma once

#include "base/time.hpp"
#include "ndn/data.hpp"
#include "security/certificate.hpp"

// The packets of docs/fleet.md. A pole of any version must be able to read them, so their names and
// fields never change; later versions may append fields to an order.
namespace ridgecast::fleet {

inline constexpr std::size_t kChunkSize = 1200;
inline constexpr std::size_t kChunksPerBlock = 64;
inline constexpr std::size_t kMaxFileSize = std::size_t{64} << 20;
inline constexpr std::size_t kMaxTrialPoleCount = 16;
/// Limits the time that a pole spends on verifying signatures.
inline constexpr Duration kMinChunkInterval = 2ms;

/// Identifies a package or a configuration by its contents. An absent file has size 0.
struct FileId {
  std::uint64_t digest = 0;  ///< The first 8 bytes of its SHA-256.
  std::uint32_t size = 0;

  std::size_t get_chunk_count() const { return (size + kChunkSize - 1) / kChunkSize; }
  std::size_t get_block_count() const {
    return (get_chunk_count() + kChunksPerBlock - 1) / kChunksPerBlock;
  }
  std::size_t get_block_chunk_count(std::size_t block) const {
    return std::min(kChunksPerBlock, get_chunk_count() - block * kChunksPerBlock);
  }
  auto operator<=>(const FileId&) const = default;
};

FileId compute_file_id(ByteSpan contents);
FileId read_file_id(ByteReader& reader);
void write_file_id(ByteWriter<>& writer, FileId file);

/// A release's number in the high half, and a hash of its files in the low half.
enum class ReleaseId : std::uint64_t {};
/// The package and configuration that were installed on the pole itself.
inline constexpr ReleaseId kInstalledRelease{};

constexpr std::uint32_t get_release_number(ReleaseId id) {
  return static_cast<std::uint64_t>(id) >> 32;
}

/// All that differs from kInstalledRelease, so a pole can skip any number of releases.
struct Release {
  std::uint32_t number = 0;
  FileId package;
  FileId config;

  ReleaseId get_id() const;
  bool operator==(const Release&) const = default;
};

/// The releases that an order's active release has replaced, with the operator's knowledge.
struct Ancestry {
  /// Every release with a lower number counts as an ancestor.
  std::uint32_t first_number = 0;
  /// The others, oldest first.
  std::vector<ReleaseId> releases;

  bool operator==(const Ancestry&) const = default;
};

/// The state that the operator wants the poles to be in. A higher `sequence` replaces a lower one.
struct Order {
  std::uint32_t sequence = 0;
  /// Every pole runs this release.
  Release active;
  /// Every pole stages this release. It equals `active` after a switch.
  Release newest;
  /// These poles run `newest` once, and then return to the release that they had.
  std::vector<NodeId> trial_poles;
  std::chrono::seconds rejoin_timeout = 120s;
  /// A release passes although the pole loses one of its Services.
  bool may_change_services = false;
  /// The number of the last release that an earlier order activated with `may_change_services`.
  /// The permission stands for the poles that have yet to confirm that release or a later one.
  std::uint32_t service_change_release = 0;
  /// Absent in the orders of earlier versions, which replace any release.
  std::optional<Ancestry> ancestry;
  /// `newest` also replaces the releases that are not its ancestors.
  bool resolves_conflict = false;

  /// Makes `newest` the active release, and the previous one an ancestor.
  void activate_newest();
  /// Returns false if running `release`, which is `active` or `newest`, would discard the changes
  /// of `confirmed`, because another series of orders has activated that release.
  bool can_replace(const Release& release, ReleaseId confirmed) const;
  /// Returns the files that are present, those of `active` first.
  std::vector<FileId> list_files() const;
  bool has_config(FileId file) const { return file == active.config || file == newest.config; }
  bool operator==(const Order&) const = default;
};

/// Returns `<site>/32=fleet`, and with `keyword`, `<site>/32=fleet/32=<keyword>`.
ndn::Name make_fleet_name(const Certificate& site, std::string_view keyword = {});
inline constexpr std::string_view kOrderKeyword = "order";

Buffer sign_order(const Order& order, const Identity& site);
/// Does not check the signature.
Result<Order> decode_order(const Buffer& packet);
/// Fails unless `packet` is an order that the key of `site` has signed.
Result<Order> verify_order(const Buffer& packet, const Certificate& site);

/// Returns `<fleet_prefix>/<digest>/seg=<chunk>`.
ndn::Name make_chunk_name(ndn::Name fleet_prefix, FileId file, std::size_t chunk);
/// Returns true if `packet` is that chunk of `file`, whole, and the key of `site` has signed it.
bool is_signed_chunk(const Buffer& packet, FileId file, std::size_t chunk, const Certificate& site);
/// Returns the Data packets of one block of `contents`, whose identifier is `file`.
std::vector<Buffer> sign_block(ByteSpan contents, FileId file, std::size_t block,
                               const Identity& site);

}  // namespace ridgecast::fleet
