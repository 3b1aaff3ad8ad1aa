set(Boost_USE_STATIC_LIBS ON)
find_package(Boost 1.81 REQUIRED COMPONENTS url)
ridgecast_select_linkage(ssl OpenSSL::SSL libssl.a libcrypto.a)
ridgecast_add_module(http ridgecast_base ridgecast_link ridgecast_runtime ridgecast_security Boost::url ${ssl})
# As one translation unit, Beast's templates would take longer than the rest of a parallel build.
set_target_properties(ridgecast_http PROPERTIES UNITY_BUILD OFF)
