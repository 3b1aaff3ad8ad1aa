find_library(CSV_LIBRARY csv REQUIRED)
find_library(MINIZIP_LIBRARY minizip REQUIRED)
find_package(pugixml REQUIRED)
# ridgecastd uses none, but the shared pugixml would load a second libstdc++ into it.
ridgecast_select_linkage(csv_libraries ${CSV_LIBRARY} libcsv.a)
ridgecast_select_linkage(xml_libraries pugixml::pugixml libpugixml.a)
ridgecast_select_linkage(zip_libraries ${MINIZIP_LIBRARY} libminizip.a libz.a)
ridgecast_add_module(survey ridgecast_base ${csv_libraries} ${xml_libraries} ${zip_libraries})
