#include "media/transfer/partial_output.hpp"

#include <unistd.h>

#include "runtime/failure.hpp"
#include "runtime/files.hpp"

namespace ridgecast::media {

namespace fs = std::filesystem;

PartialOutput::PartialOutput(const fs::path& destination)
    : destination_(destination.has_filename() ? destination : destination.parent_path()),
      partial_path_(fmt::format("{}.{}.partial", destination_.string(), getpid())) {
  const fs::path directory = fs::absolute(destination_).parent_path();
  if (access(directory.c_str(), W_OK) != 0) {
    throw_invalid_input("cannot write to directory {}: {}", directory.string(),
                        std::system_category().message(errno));
  }
}

PartialOutput::~PartialOutput() {
  std::error_code ignored;
  fs::remove_all(partial_path_, ignored);
}

void PartialOutput::remove_abandoned_files(const fs::path& destination) {
  for (const auto& entry : fs::directory_iterator(fs::absolute(destination).parent_path())) {
    const fs::path stem = entry.path().stem();
    const std::string suffix = stem.extension();
    if (entry.path().extension() == ".partial" && stem.stem() == destination.filename() &&
        suffix.find_last_not_of("0123456789") == 0 && suffix != fmt::format(".{}", getpid())) {
      fs::remove(entry);
    }
  }
}

void PartialOutput::commit_output(const RenameCheck& before_rename) {
  fs::is_directory(partial_path_) ? sync_file_system(partial_path_) : sync_file(partial_path_);
  if (before_rename) before_rename(partial_path_);
  fs::rename(partial_path_, destination_);
  sync_file(fs::absolute(destination_).parent_path());
}

}  // namespace ridgecast::media
