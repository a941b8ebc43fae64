from ringserve.cli import main

main()
