#pragma once

#include "record_options.hpp"

namespace ridgecast::cli {

/// The options of a subcommand that can order video erased.
struct ErasureOptions : RecordOptions {
  bool should_erase = false;
  bool is_confirmed = false;

  /// Adds --erase and --yes, and returns the first.
  CLI::Option* add_erasure_options(CLI::App& command, const std::string& erase_help);
};

/// All that an order destroys.
struct Erasure {
  /// Versioned names, the cuts of the ordered versions included.
  std::vector<ndn::Name> versions;
  /// Feeds that lose their end, each with its first erased segment.
  std::map<ndn::Name, SegmentNumber> feed_tails;

  bool operator==(const Erasure&) const = default;
};

StreamId get_stream_id(const ndn::Name& versioned_name);

/// Which cuts end with a version.
enum class CutDependency : std::uint8_t {
  source,    ///< Those that play its segments, as after a revocation.
  ancestor,  ///< Also those that were made through it, as after a withdrawal.
};

/// Completes `ordered` with the cuts of its versions and the cuts that reach into its feeds' tails,
/// and leaves out the versions that are erased already.
Erasure add_dependent_cuts(control::Client& client, Erasure ordered,
                           CutDependency dependency = CutDependency::ancestor);

/// Lists what `plan_erasure` returns, and returns it once the user has confirmed it. Throws Failure
/// if they do not, if the node is a publisher with no neighbour, or if the plan changes meanwhile.
/// `coverage_error` is the result of Client::check_directory_coverage().
Erasure confirm_erasure(RecordSession& session, const ErasureOptions& options,
                        const std::optional<std::string>& coverage_error,
                        const std::function<Erasure()>& plan_erasure);

/// Signs the erasure of `confirmed.versions`, and of no other version or cut.
void publish_erasure_orders(RecordSession& session, const Erasure& confirmed);

}  // namespace ridgecast::cli
