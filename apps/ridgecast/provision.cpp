#include <fmt/format.h>

#include "control/json.hpp"
#include "daemon/config_file.hpp"
#include "key_options.hpp"
#include "progress.hpp"
#include "runtime/files.hpp"
#include "runtime/system_random.hpp"
#include "subcommands.hpp"
#include "survey/survey.hpp"

namespace ridgecast::cli {
namespace {

constexpr std::string_view kDefaultTemplate =
#include "ridgecastd.toml.inc"
    ;

struct ProvisionOptions : KeyDirectoryOptions {
  std::filesystem::path survey_path;
  std::filesystem::path output_directory;
  std::filesystem::path template_path;

  std::filesystem::path get_token_path() const { return key_directory / "operator.token"; }
};

/// What the directories of all poles share.
struct SiteSettings {
  Identity site;
  Digest operator_token_digest;
  std::filesystem::path template_path;  ///< Empty for the default template.
  std::string config_template;
};

std::string load_or_create_token(const std::filesystem::path& path, Random& random) {
  if (!exists(path)) {
    create_file(path, fmt::format("{:016x}{:016x}\n", random.draw_bits(), random.draw_bits()),
                FileAccess::owner_only);
  }
  std::string token = read_small_file(path);
  token.erase(token.find_last_not_of(" \r\n") + 1);
  if (token.empty()) throw_invalid_input("{} is empty", path.string());
  return token;
}

void write_pole_directory(const std::filesystem::path& directory, const SurveyedPole& pole,
                          const SiteSettings& settings, Random& random) {
  // The directory gets its name only once it is complete and its configuration loads.
  const auto staging_directory = directory.parent_path() / ".partial";
  remove_all(staging_directory);
  save_identity(issue_identity(settings.site, {.label = pole.label}, random),
                staging_directory / "pole.key");
  save_certificate(*settings.site.certificate, staging_directory / "site.cert");
  // An error in the template is reported with its own path and line.
  if (!settings.template_path.empty()) load_config(settings.template_path, staging_directory);
  const auto config_path = staging_directory / "ridgecastd.toml";
  create_file(config_path,
              fmt::format("position = [{:.1f}, {:.1f}]\noperator_token_sha256 = \"{:02x}\"\n\n{}",
                          pole.position.x, pole.position.y,
                          fmt::join(settings.operator_token_digest, ""), settings.config_template),
              FileAccess::world_readable);
  load_config(config_path);
  rename(staging_directory, directory);
}

void provision_poles(const ProvisionOptions& options) {
  const auto poles = get_or_throw(load_survey(options.survey_path)).poles;
  for (const SurveyedPole& pole : poles) check_label(pole.label);
  SystemRandom random;
  const SiteSettings settings{
      options.load_site_identity(),
      compute_sha256(to_bytes(load_or_create_token(options.get_token_path(), random))),
      options.template_path,
      options.template_path.empty() ? std::string(kDefaultTemplate)
                                    : read_small_file(options.template_path)};
  Json inventory = Json::array();
  std::size_t created_count = 0;
  for (Progress progress; const SurveyedPole& pole : poles) {
    progress.show_fraction("Provisioning poles", inventory.size(), poles.size());
    const auto directory = options.output_directory / pole.label;
    const bool is_new = !exists(directory);
    if (is_new) write_pole_directory(directory, pole, settings, random);
    created_count += is_new;
    inventory.push_back({{"label", pole.label},
                         {"id", load_certificate(directory / "pole.cert")->public_key.get_id()},
                         {"position", {pole.position.x, pole.position.y}},
                         {"directory", directory},
                         {"is_new", is_new}});
  }
  options.print_result(
      {{"poles", inventory}, {"operator_token_path", options.get_token_path()}},
      fmt::format("Created {} pole directories in {} and kept {} existing ones.\n"
                  "Copy each directory's files to /etc/ridgecast on its pole.\n"
                  "The token for the operator's map is in {}.",
                  created_count, options.output_directory.string(), poles.size() - created_count,
                  options.get_token_path().string()));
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
                  "Gets one directory for each pole; existing ones are kept")
      ->type_name("DIRECTORY")
      ->required();
  command.add_option("--template", options.template_path, "Use this in place of ridgecastd.toml")
      ->type_name("FILE");
  options.add_directory_option(command);
}

}  // namespace ridgecast::cli
