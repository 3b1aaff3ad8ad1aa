#include "content/naming.hpp"
#include "erasure.hpp"
#include "name_lookup.hpp"
#include "subcommands.hpp"

namespace ridgecast::cli {
namespace {

struct WithdrawOptions : ErasureOptions {
  std::string name;
};

/// Returns the known versions of `name` in ascending order: for a versioned name, up to its own.
std::vector<std::uint64_t> list_known_versions(control::Client& client, const ndn::Name& name) {
  std::vector<std::uint64_t> versions;
  const auto last_version = parse_version(name);
  const auto load_versions = [&] {
    versions.clear();
    for (const VersionHistory& known : client.get_history(get_content_name(name)).versions) {
      if (known.version <= last_version.value_or(UINT64_MAX)) versions.push_back(known.version);
    }
    return !versions.empty() && (!last_version || versions.back() == last_version);
  };
  if ((!last_version && name != get_content_name(name)) ||
      !wait_for_record(client, name.to_uri(), load_versions)) {
    throw Failure(ErrorCode::not_found, fmt::format("{} was never published", name.to_uri()));
  }
  return versions;
}

void withdraw_name(const WithdrawOptions& options) {
  const ndn::Name argument = get_or_throw(ndn::Name::parse_uri(options.name));
  const ndn::Name name = get_content_name(argument);
  RecordSession session(options);
  const std::vector<std::uint64_t> versions = list_known_versions(session.client, argument);
  const bool is_erased = options.should_erase;
  Erasure erasure;
  if (is_erased) {
    std::vector<ndn::Name> versioned_names;
    versioned_names.reserve(versions.size());
    for (const std::uint64_t version : versions)
      versioned_names.push_back(make_versioned_name(name, version));
    erasure = confirm_erasure(session, options, session.client.check_directory_coverage(), [&] {
      return add_dependent_cuts(session.client, {versioned_names});
    });
  }
  // The withdrawal ends the service of the cuts that `erasure` lacks, and keeps their bytes.
  session.withdraw_versions(name, versions, /*covers_continuations=*/!parse_version(argument));
  publish_erasure_orders(session, erasure);
  session.print_result(
      {{"name", name},
       {"version", versions.back()},
       {"versions", versions},
       {"is_erased", is_erased},
       {"erased_versions", erasure.versions}},
      fmt::format("Withdrew {} up to version {}. {}", name.to_uri(), versions.back(),
                  is_erased ? "Poles erase it now."
                  : session.signer.certificate->role == KeyRole::site
                      ? "Until poles need its space, 'ridgecast restore' undoes this."
                      : "'ridgecast restore' undoes this. To free its space, repeat the command "
                        "with the site key."));
}

}  // namespace

void add_withdraw_command(CLI::App& app) {
  auto [command, options] =
      add_command(app,
                  {"withdraw",
                   "Stop serving a name's known versions and their cuts; 'restore' undoes it",
                   {"ridgecast withdraw /hartwell/replay/goal --key keys/crew.key",
                    "ridgecast withdraw /hartwell/replay/goal --erase"}},
                  withdraw_name);
  command
      .add_option("NAME", options.name,
                  "Name of a live feed or clip; NAME/v=VERSION keeps the later versions")
      ->required();
  CLI::Option* erase_option = options.add_erasure_options(
      command, "With the site key: list the versions and their cuts, ask, and erase them for good");
  // Earlier releases needed this flag for what is now the default.
  command.add_flag("--no-erase")->group("")->excludes(erase_option);
  options.add_record_options(command, "The site key, or a publisher's key that covers NAME");
}

}  // namespace ridgecast::cli
