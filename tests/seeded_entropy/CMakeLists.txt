add_library(seeded_entropy MODULE seeded_entropy.cpp)
set_target_properties(
  seeded_entropy PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin
                            CXX_VISIBILITY_PRESET default)
target_include_directories(seeded_entropy PRIVATE ${PROJECT_SOURCE_DIR}/tests)
# Every process of a guest loads it, so it must not depend on libstdc++.so.
target_link_options(seeded_entropy PRIVATE -static-libstdc++ -static-libgcc
                    LINKER:--exclude-libs,ALL LINKER:--gc-sections)
