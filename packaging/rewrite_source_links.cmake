# Runs at installation. The package has no source tree, so each link from the manual in
# doc_directory to a file that is not installed becomes text with the file's path.
file(GLOB_RECURSE page_paths "${doc_directory}/*.md")
foreach(page_path IN LISTS page_paths)
  file(READ "${page_path}" text)
  string(REGEX REPLACE
         "\\[([^][]*)\\]\\((\\.\\./)*((include|journal|packaging|src|tests)/[^)#]*)[^)]*\\)"
         "\\1 (`\\3` in the source tree)" text "${text}")
  file(WRITE "${page_path}" "${text}")
endforeach()
