#include "provision/provision.hpp"

#include <fmt/format.h>

#include "control/json.hpp"
#include "key_options.hpp"
#include "progress.hpp"
#include "subcommands.hpp"

namespace ridgecast::cli {
namespace {

using provision::DirectoryChange;

struct ProvisionOptions : KeyDirectoryOptions, provision::SiteRequest {};

Json describe_provisioned_site(const provision::ProvisionedSite& site) {
  Json poles = Json::array();
  for (const provision::ProvisionedPole& pole : site.poles) {
    poles.push_back({{"label", pole.label},
                     {"id", pole.id},
                     {"position", {pole.position.x, pole.position.y}},
                     {"directory", pole.directory},
                     {"is_new", pole.change == DirectoryChange::created},
                     {"is_updated", pole.change == DirectoryChange::updated}});
  }
  return {{"poles", poles},
          {"operator_token_path", site.operator_token_path},
          {"authority_path", site.authority_path}};
}

void provision_poles(const ProvisionOptions& options) {
  const provision::ProvisionedSite site = [&] {
    Progress progress;
    return provision::provision_site(
        options, options.load_site_identity(), options.key_directory,
        std::bind_front(&Progress::show_fraction, &progress, "Provisioning poles"));
  }();
  const auto count_poles = [&](DirectoryChange change) {
    return std::ranges::count(site.poles, change, &provision::ProvisionedPole::change);
  };
  std::string text = fmt::format(
      "Created {} pole directories in {}, updated {} and left {} unchanged.\n"
      "Copy each new or updated directory's files to /etc/ridgecast on its pole.\n"
      "For the operator's map, import {} into your browser. The token is in {}.",
      count_poles(DirectoryChange::created), options.output_directory.string(),
      count_poles(DirectoryChange::updated), count_poles(DirectoryChange::unchanged),
      site.authority_path.string(), site.operator_token_path.string());
  options.print_result(describe_provisioned_site(site), text);
}

}  // namespace

void add_provision_command(CLI::App& app) {
  auto [command, options] =
      add_command(app,
                  {"provision",
                   "Create a key and a configuration for each pole in a survey",
                   {"ridgecast provision poles.csv --output poles",
                    "ridgecast provision poles.csv --output poles --template single-radio.toml"}},
                  provision_poles);
  command.add_option("CSV", options.survey_path, "Pole positions: x, y or latitude, longitude")
      ->required();
  command
      .add_option("-o,--output", options.output_directory,
                  "Gets one directory for each pole; existing ones keep their keys")
      ->type_name("DIRECTORY")
      ->required();
  command
      .add_option("--template", options.template_path,
                  "The ridgecastd.toml of every pole, existing ones too")
      ->type_name("FILE");
  options.add_directory_option(command);
}

}  // namespace ridgecast::cli
