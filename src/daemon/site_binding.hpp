#pragma once

#include <filesystem>

#include "base/environment.hpp"
#include "security/certificate.hpp"

/// A data directory belongs to one site key, whose identifier is in a file there.
namespace ridgecast {

bool is_bound_to_site(const std::filesystem::path& data_directory, const Certificate& site);

/// Binds `data_directory`, whose store is that of `environment`, to `site`. Throws Failure
/// (invalid_input), and leaves the store and the releases unchanged, if it belongs to another site.
/// The first call removes the fleet releases that no stored order of `site` accounts for.
void bind_to_site(const std::filesystem::path& data_directory, Environment& environment,
                  const Certificate& site);

}  // namespace ridgecast
