#pragma once

#include <filesystem>

#include "base/environment.hpp"
#include "security/certificate.hpp"

// Carries a pole's records and fleet order into and out of its fallback store, because no neighbour
// has them if all poles run on such a store. The functions log a failure unless noted otherwise.
namespace ridgecast {

std::filesystem::path get_fallback_directory(const std::filesystem::path& data_directory);

/// Saves what a fallback store starts with: the order of `source`, its configurations, the site
/// time, and the records that end video or keys. The node that owns `source` must stop next.
void save_fallback_seed(const std::filesystem::path& data_directory, Environment& source,
                        const CertificatePtr& site);

/// Adds the saved seed, if any, to the fallback store.
void apply_fallback_seed(const std::filesystem::path& data_directory, const CertificatePtr& site);

/// Adds the records, order and release files of the fallback store, if any, to the pole's own
/// store, and removes the fallback store once its records and order are durable there. Throws as a
/// Daemon does if the pole's store cannot be opened.
void merge_fallback_store(const std::filesystem::path& data_directory, const CertificatePtr& site);

}  // namespace ridgecast
