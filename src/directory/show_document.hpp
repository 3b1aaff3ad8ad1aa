#pragma once

#include "base/identifiers.hpp"
#include "base/time.hpp"
#include "ndn/name.hpp"

// The directory's replaceable documents. docs/reference/records.md gives their rules and encoding.
namespace ridgecast {

enum class ShowKind : std::uint8_t {
  offer,   ///< The subject is a live feed.
  lineup,  ///< The subject is the site.
  logo,    ///< The subject is the site.
  screen,  ///< The subject is `<site>/<key identifier of the screen>`.
  night,   ///< The subject is the site.
};

/// Leaves room in a record for its name, signature and certificate.
inline constexpr std::size_t kMaxShowPartSize = 2700;
inline constexpr std::size_t kMaxShowPartCount = 16;

/// One record of a document.
struct ShowPart {
  ShowKind kind = ShowKind::offer;
  ndn::Name subject;
  std::uint64_t sequence = 0;
  std::uint8_t index = 0;
  std::uint8_t count = 1;
  Bytes content;
};

/// Of the complete documents of one kind and subject, that with the highest `sequence` is in force,
/// unless its signer is revoked.
struct ShowDocument {
  ndn::Name subject;
  std::uint64_t sequence = 0;
  /// A lower bound on the time since its first part was published.
  Duration age{};
  Buffer content;
};

/// Returns the sequence number with which a new document of `subject` replaces that in `in_force`.
/// `unix_time` orders the documents of signers that cannot hear each other.
std::uint64_t choose_show_sequence(std::span<const ShowDocument> in_force, const ndn::Name& subject,
                                   std::chrono::seconds unix_time);

}  // namespace ridgecast
